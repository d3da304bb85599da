"""Every row is stored or counted, by MQTT, COPY and export. Usage: ways_in_check.py PATH_TO_XORCAST"""

import gzip
import json
import os
import shutil
import socket
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
import psycopg
import senders_check
from senders_check import (
    HTTP,
    PROGRAM,
    ROOT,
    START,
    connect,
    create,
    csv,
    eventually,
    iso,
    node,
    psql,
    token,
    totals,
    xorcast,
)

setUpModule = senders_check.setUpModule


class Broker:
    """Stands in for a broker, so that a test says just what a collector is sent."""

    def __init__(
        self, test: unittest.TestCase, table: str, box: int = 5, source: str = ""
    ) -> None:
        self.test, self.table, self.box, self.source = test, table, box, source
        self.spool = Path(node(box)["spool_dir"])
        self.folder = self.spool / ".streams" / table / (source or "box")
        self.server = test.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.server.settimeout(120)
        self.collector: subprocess.Popen[bytes] | None = None
        self.flags, self.query = ["--broker-keeps-all"], ""

    def stop_collector(self) -> None:
        if self.collector:
            self.collector.kill()
            self.collector.wait()

    def start_collector(self, topic: str = "m/#", user: str = "") -> None:
        self.stop_collector()
        source = ["--source", self.source] if self.source else []
        url = f"mqtt://{user}127.0.0.1:{self.server.getsockname()[1]}{self.query}"
        words = f"collect --mqtt {url} --topic {topic} --table {self.table} --precision s --spool"
        self.collector = subprocess.Popen(
            [PROGRAM, *words.split(), self.spool, *source, *self.flags],
            env=os.environ | {"XORCAST_MQTT_PASSWORD": "secret"},
            stderr=subprocess.DEVNULL,
            umask=0o077,
        )
        self.test.addCleanup(self.collector.wait)
        self.test.addCleanup(self.collector.kill)

    def receive(self, kind: int) -> bytes:
        """The body of the next packet of this kind. Subscriptions are granted meanwhile."""
        while True:
            head, length = self.reader.read(2)
            body = self.reader.read(length)
            if head >> 4 == 8:
                self.peer.sendall(b"\x90\x03" + body[:2] + b"\x01")
            if head >> 4 == kind:
                return body

    def exit_code(self) -> int:
        assert self.collector
        return self.collector.wait(60)

    def accept(self, has_session: bool) -> bytes:
        greeting = self.greet(has_session)
        self.receive(8)
        return greeting

    def greet(self, has_session: bool) -> bytes:
        greeting = self.hear_greeting()
        self.peer.sendall(bytes([0x20, 2, has_session, 0]))
        return greeting

    def hear_greeting(self) -> bytes:
        # The collector first knocks with an empty connection.
        while True:
            self.peer = self.test.enterContext(self.server.accept()[0])
            self.peer.settimeout(60)
            if self.peer.recv(1, socket.MSG_PEEK):
                break
        self.reader = self.test.enterContext(self.peer.makefile("rb"))
        return self.receive(1)

    def send(
        self, text: str, topic: str = "m/1", is_retained: bool = False, number: int = 1
    ) -> None:
        body = (
            bytes([0, len(topic)]) + topic.encode() + bytes([0, number]) + text.encode()
        )
        groups = [len(body) >> shift for shift in range(0, len(body).bit_length(), 7)]
        length = bytes(it & 127 | 128 * (it > 127) for it in groups)
        self.peer.sendall(bytes([0x32 + is_retained]) + length + body)

    def publish(self, text: str, topic: str = "m/1", is_retained: bool = False) -> None:
        self.send(text, topic, is_retained)
        self.test.assertEqual(self.receive(4), b"\0\1")

    def hang_up(self) -> None:
        self.peer.shutdown(socket.SHUT_RDWR)


def reading(meter: str, kw: float = 1, time: str = iso(START)) -> str:
    return json.dumps({"meter": meter, "ts": time, "kw": kw})


def set_aside_rows(table: str, *flags: str) -> int:
    (ROOT / "all.sql").write_text(f"SELECT count(*) FROM {table}")
    xorcast(
        f"submit --job-id all-{table} --window {iso(START)} --sql all.sql --output all-{table}.csv",
        *flags,
    )
    headers = {"Authorization": f"Bearer {token('admin')}"}
    job = HTTP.get(
        f"{node(0)['api']}/v1/job?id=all-{table}", headers=headers, timeout=60
    )
    return int(job.json()["set_aside_rows"])


class Collector(unittest.TestCase):
    def test_a_footer_is_no_reading(self) -> None:
        create("footed", "footer = 'Total'")
        broker = Broker(self, "footed")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(f"meter,ts,kw\na,{iso(START)},1\nTotal,,1\n")
        eventually(lambda: totals("footed", "--provisional") not in (None, "0,"))
        self.assertEqual(totals("footed", "--provisional"), "1,1.000")

    def test_a_bad_row_costs_only_itself_and_is_counted(self) -> None:
        create(
            "mixed",
            "lateness_seconds = 0, time_zone = 'Europe/Paris', bad_rows_percent = 5",
        )
        broker = Broker(self, "mixed")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(reading("x", time="2026-03-29 02:30") + "\n" + reading("c"))
        broker.publish(f"[{reading('x', float('nan'))}, {reading('d')}]")
        broker.publish(f'gateway up=1 {START}\nmixed,meter=e,size=3" kw=1 {START}')
        eventually(lambda: not list(broker.folder.glob("0*")))
        broker.publish("23.5")
        eventually(lambda: not list(broker.folder.glob("0*")))
        broker.publish(csv(range(30)))
        eventually(lambda: not list(broker.folder.glob("0*")))
        broker.publish(csv(range(30, 61)))
        eventually(lambda: totals("mixed") not in (None, "0,"))
        self.assertEqual((totals("mixed"), set_aside_rows("mixed")), ("123,123.000", 3))

    def test_a_session_that_the_broker_forgot_leaves_its_window_to_an_operator(
        self,
    ) -> None:
        create("forgotten")
        broker = Broker(self, "forgotten")
        broker.start_collector()
        for seconds in [range(30), range(33, 61)]:
            broker.accept(has_session=False)
            broker.publish(csv(seconds))
            broker.hang_up()
        eventually(lambda: totals("forgotten", "--provisional") == "114,114.000")
        self.assertIsNone(totals("forgotten"))
        self.assertIn("may have lost rows", xorcast("table feeds --table forgotten"))

    def assert_break_is_a_loss(self, broker: Broker, first: bytes = b"") -> None:
        create(broker.table)
        broker.start_collector()
        for seconds in [range(30), range(33, 61)]:
            broker.accept(has_session=seconds[0] > 0)
            broker.peer.sendall(first)
            broker.publish(csv(seconds))
            broker.hang_up()
        eventually(lambda: totals(broker.table, "--provisional") == "114,114.000")
        self.assertIsNone(totals(broker.table))

    def test_any_break_may_have_lost_rows_unless_the_broker_keeps_all(self) -> None:
        broker = Broker(self, "broken")
        broker.flags = []
        self.assert_break_is_a_loss(broker)

    def test_a_broker_that_sends_with_qos_0_does_not_keep_all(self) -> None:
        self.assert_break_is_a_loss(Broker(self, "unkept"), b"\x30\x05\0\3m/1")

    def test_a_last_message_without_a_good_row_counts_at_once(self) -> None:
        create("garbled")
        broker = Broker(self, "garbled")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(csv(range(30)))
        eventually(lambda: not list(broker.folder.glob("0*")))
        broker.publish("23.5")
        eventually(lambda: "1 were refused" in xorcast("table feeds --table garbled"))
        self.assertEqual(set_aside_rows("garbled", "--provisional"), 1)

    def test_a_long_message_is_waited_for_and_a_silent_broker_is_not(self) -> None:
        create("slow")
        broker = Broker(self, "slow")
        broker.query = "?keep_alive_secs=1"
        broker.start_collector()
        broker.accept(has_session=False)
        body = b"\0\3m/1\0\1" + reading("c").encode()
        for byte in bytes([0x32, len(body)]) + body:
            broker.peer.sendall(bytes([byte]))
            time.sleep(0.1)
        self.assertEqual(broker.receive(4), b"\0\1")
        broker.accept(has_session=True)

    def test_a_known_source_that_starts_in_a_new_folder_may_have_lost_rows(
        self,
    ) -> None:
        create("moved")
        broker = Broker(self, "moved")
        for seconds in [range(-5, 30), range(33, 61)]:
            broker.start_collector()
            broker.accept(has_session=False)
            broker.publish(csv(seconds))
            eventually(lambda: not list(broker.folder.glob("0*")))
            eventually(lambda: totals("moved", "--provisional") != "0,")
            for name in [".client-id", ".session"]:
                (broker.folder / name).unlink()
        eventually(lambda: totals("moved", "--provisional") == "114,114.000")
        self.assertIsNone(totals("moved"))

    def test_a_collector_that_returns_after_another_may_have_lost_rows(self) -> None:
        create("returned")
        home, stand_in = (Broker(self, "returned", box, "@north") for box in [5, 4])

        def losses_after_stay(broker: Broker, has_session: bool) -> int:
            broker.start_collector()
            broker.accept(has_session)
            time.sleep(2)
            now = int(time.time()) - START
            broker.publish(csv(range(now - 1, now + 1)))
            eventually(lambda: not list(broker.folder.glob("0*")))
            broker.stop_collector()
            # This has the box hand on its rows at once.
            path = "/v1/write?table=returned&source=north"
            senders_check.post(path, csv(range(now, now + 1)), broker.box)
            return len(list(broker.folder.glob("refused/*.why")))

        self.assertEqual(losses_after_stay(home, False), 0)
        self.assertEqual(losses_after_stay(home, True), 0)
        self.assertEqual(losses_after_stay(stand_in, False), 1)
        self.assertEqual(losses_after_stay(stand_in, True), 1)
        self.assertEqual(losses_after_stay(home, True), 1)
        self.assertEqual(losses_after_stay(home, True), 1)

    def test_a_stand_in_that_began_early_hides_no_loss(self) -> None:
        create("overlap", "lateness_seconds = 0, silence_seconds = 2")
        home, stand_in = (Broker(self, "overlap", box, "@north") for box in [5, 4])

        def losses_after_rows(broker: Broker) -> int:
            now = int(time.time()) - START
            broker.publish(csv(range(now - 1, now + 1)))
            eventually(lambda: not list(broker.folder.glob("0*")))
            path = "/v1/write?table=overlap&source=north"
            senders_check.post(path, csv(range(now, now + 1)), broker.box)
            return len(list(broker.folder.glob("refused/*.why")))

        def losses_after_start(broker: Broker, has_session: bool) -> int:
            broker.start_collector()
            broker.accept(has_session)
            return losses_after_rows(broker)

        self.assertEqual(losses_after_start(home, False), 0)
        home.stop_collector()
        time.sleep(5)
        self.assertEqual(losses_after_start(home, True), 0)
        self.assertEqual(losses_after_start(stand_in, False), 1)
        time.sleep(2)
        self.assertEqual(losses_after_rows(home), 0)
        home.stop_collector()
        for _ in range(6):
            time.sleep(1)
            losses_after_rows(stand_in)
        stand_in.stop_collector()
        self.assertEqual(losses_after_start(home, True), 1)
        time.sleep(2)
        losses_after_rows(home)
        self.assertEqual(losses_after_start(home, True), 1)

    def test_a_footer_is_no_reading_before_an_upgrade_is_finalized(self) -> None:
        create("unfinalized", "footer = 'Total'")
        broker = Broker(self, "unfinalized")
        # No box has said here that it takes whole messages.
        broker.spool = ROOT / "bare"
        broker.spool.mkdir()
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(f"meter,ts,kw\na,{iso(START)},1\nTotal,,1\n")
        broker.stop_collector()
        folder = broker.spool / ".streams/unfinalized"
        [for_0_6_0] = folder.glob("box/*.json")
        rows = map(json.loads, for_0_6_0.read_text().splitlines())
        self.assertEqual([it["meter"] for it in rows], ["a", "Total"])
        broker.folder.parent.parent.mkdir(exist_ok=True)
        folder.rename(broker.folder.parent)
        eventually(lambda: totals("unfinalized", "--provisional") not in (None, "0,"))
        self.assertEqual(totals("unfinalized", "--provisional"), "1,1.000")
        eventually(lambda: not list(broker.folder.glob(".*.whole")))

    def test_a_message_over_the_limit_stops_no_other(self) -> None:
        create("large")
        broker = Broker(self, "large")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(reading("c") + " " * (2 << 20))
        broker.publish(reading("d") + " " * (9 << 20))
        broker.publish("x" * 100_000 + "\n1" * 45_000)
        broker.publish(csv(range(61)))
        eventually(lambda: totals("large", "--provisional") == "121,121.000")
        self.assertIsNone(totals("large"))
        self.assertEqual(len(list(broker.folder.glob("refused/*.why"))), 2)

    def test_a_restart_takes_neither_retained_messages_nor_former_topics(self) -> None:
        create("narrowed")
        broker = Broker(self, "narrowed")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(reading("c"), is_retained=True)
        broker.start_collector("m/1")
        broker.accept(has_session=True)
        broker.publish(reading("retained", 1000), is_retained=True)
        broker.publish(reading("bench", 5000), "m/bench")
        broker.publish(csv(range(61)))
        eventually(lambda: totals("narrowed") not in (None, "0,"))
        self.assertEqual(totals("narrowed"), "121,121.000")

    def test_a_restart_drops_no_retained_message_that_has_not_had_its_turn(
        self,
    ) -> None:
        create("interrupted")
        broker = Broker(self, "interrupted")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(reading("c"), "m/c", is_retained=True)
        broker.publish(reading("d"), "m/d")
        for kw in [1, 1000]:
            broker.start_collector()
            broker.accept(has_session=True)
            for meter, value in [("c", 1000), ("d", 1000), ("e", kw)]:
                broker.publish(reading(meter, value), f"m/{meter}", is_retained=True)
        broker.publish(csv(range(61)))
        eventually(lambda: totals("interrupted") not in (None, "0,"))
        self.assertEqual(totals("interrupted"), "123,123.000")

    def test_no_acknowledgement_outlives_its_connection(self) -> None:
        create("reconnected")
        broker = Broker(self, "reconnected")
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish("")
        broker.peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        broker.send("", number=7)
        broker.hang_up()
        broker.accept(has_session=True)
        broker.publish("")

    def test_a_session_that_another_collector_made_is_left_to_it(self) -> None:
        first, second = (Broker(self, "shared", 5, it) for it in ["@one", "@two"])
        self.addCleanup(shutil.rmtree, first.folder.parent)
        first.query = second.query = "?client_id=same"
        for has_session in [False, True]:
            first.start_collector()
            self.assertIn(b"\0\4same", first.accept(has_session))
            first.publish(reading("a"))
        second.start_collector()
        second.greet(has_session=True)
        self.assertEqual(second.reader.read(1), b"")
        self.assertEqual(second.exit_code(), 2)
        # It does not throw the other off the broker again.
        second.start_collector()
        self.assertEqual(second.exit_code(), 2)
        (second.folder / ".taken-id").rename(second.folder / ".claimed-id")
        second.start_collector()
        second.accept(has_session=True)
        second.publish(reading("b"))

    def test_a_try_without_an_answer_makes_no_given_ids_session_ones_own(self) -> None:
        broker = Broker(self, "shared", 5, "@three")
        self.addCleanup(shutil.rmtree, broker.folder.parent)
        broker.query = "?client_id=same"
        broker.start_collector()
        broker.hear_greeting()
        broker.start_collector()
        broker.greet(has_session=True)
        self.assertEqual(broker.reader.read(1), b"")
        self.assertEqual(broker.exit_code(), 2)

    def test_a_users_name_may_have_an_at_sign(self) -> None:
        broker = Broker(self, "named")
        broker.start_collector(user="meters%40utility@")
        self.assertIn(b"meters@utility", broker.accept(has_session=False))

    def test_a_missing_file_of_authorities_is_named(self) -> None:
        port = Broker(self, "t").server.getsockname()[1]
        words = f"collect --mqtt mqtts://127.0.0.1:{port} --topic m --table t --spool"
        done = subprocess.run(
            [PROGRAM, *words.split(), ROOT],
            env=os.environ | {"SSL_CERT_FILE": str(ROOT / "none.crt")},
            capture_output=True,
            text=True,
            check=False,
        )
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn("SSL_CERT_FILE", done.stderr)

    def test_the_boxs_group_may_take_the_files_whatever_the_umask(self) -> None:
        broker = Broker(self, "grouped")
        self.addCleanup(shutil.rmtree, broker.folder.parent)
        broker.start_collector()
        broker.accept(has_session=False)
        broker.publish(reading("a"))
        modes = [
            it.stat().st_mode & 0o070
            for it in [broker.folder, *broker.folder.glob("0*")]
        ]
        self.assertEqual(modes, [0o070, 0o060, 0o060])


def copy_in(statement: str, text: str) -> None:
    with connect() as db:
        db.execute("SET xorcast.values = as_in_files")
        with db.cursor().copy(statement.encode()) as copy:
            copy.write(text)


class Statements(unittest.TestCase):
    def test_a_parameter_that_jdbc_spells_out_drops_its_idle_offset(self) -> None:
        create("spelt")
        text = f"'{iso(START).removesuffix('Z')}-05'"
        with connect() as db:
            for kw, kind in enumerate(["timestamp", "timestamp with time zone"], 1):
                db.execute(
                    f"INSERT INTO spelt VALUES ('a', ({text}::{kind}), {kw})".encode()
                )
        self.assertEqual(totals("spelt"), "1,1.000")

    def test_a_long_copy_is_read_as_one_file(self) -> None:
        create(
            "autumn",
            "time_zone = 'Europe/Paris', repeated_hour = 'earlier', single_pass = true",
        )
        night = "".join(
            f"m{it},2020-10-25 02:{minute},1\n"
            for minute in (15, 45, 15, 45)
            for it in range(15_000)
        )
        with self.assertRaisesRegex(psycopg.Error, "has it twice"):
            copy_in("COPY autumn FROM STDIN CSV", night)
        create("passes", "time_zone = 'Europe/Paris', repeated_hour = 'in_order'")
        copy_in("COPY passes FROM STDIN CSV", night)
        self.assertEqual(
            xorcast("sql", "SELECT count(*) AS n FROM passes WHERE ts > '2020-01-01'"),
            "n\n60000\n",
        )

    def test_a_copy_stores_no_comment_and_no_footer(self) -> None:
        create("remarks", "comment = '#', footer = 'Total'")
        statement = "COPY remarks FROM STDIN CSV HEADER"
        for meter in ["#b", "Total", '"Total"']:
            with self.assertRaisesRegex(
                psycopg.DataError, "row 3: .* comment or footer"
            ):
                copy_in(statement, csv(range(1)) + f"{meter},{iso(START)},2\n")
        copy_in(statement, "#" + csv(range(1)))
        with connect() as db:
            db.execute("SET xorcast.values = as_in_queries")
            with db.cursor().copy(statement.encode()) as copy:
                copy.write(f"meter,ts,kw\n#7,{iso(START)},5\n")
        self.assertEqual(totals("remarks"), "3,7.000")

    def test_a_copy_cuts_no_time(self) -> None:
        create("fine")
        with self.assertRaisesRegex(psycopg.DataError, "sub_microsecond"):
            copy_in("COPY fine FROM STDIN CSV", "a,2020-01-01 00:00:00.0000005,1\n")

    def test_rows_that_a_copy_leaves_out_are_counted(self) -> None:
        create("lenient", "bad_rows_percent = 10")
        copy_in(
            "COPY lenient FROM STDIN CSV HEADER",
            csv(range(10)) + f"c,{iso(START)},ERR\n",
        )
        self.assertEqual(
            (totals("lenient"), set_aside_rows("lenient")), ("20,20.000", 1)
        )

    def test_a_header_that_must_match_is_checked(self) -> None:
        create("matched")
        statement = "COPY matched FROM STDIN (FORMAT csv, HEADER MATCH)"
        with self.assertRaisesRegex(psycopg.DataError, "header must be"):
            copy_in(statement, f"a,{iso(START)},1\n")
        copy_in(statement, csv(range(1)))
        self.assertEqual(totals("matched"), "2,2.000")

    def test_the_text_for_null_is_short(self) -> None:
        done = psql(
            f"COPY (SELECT NULL) TO STDOUT (NULL '{'x' * 9_000}')", role="admin"
        )
        self.assertIn("text for NULL", done.stderr)


class Exports(unittest.TestCase):
    def test_a_load_says_whether_a_csv_is_an_output_if_its_times_would_move(
        self,
    ) -> None:
        create("spelled", "interval_end_seconds = 60")
        (ROOT / "spelled.csv").write_text(csv(range(1)))
        load = "load --table spelled spelled.csv"
        self.assertIn("--values as_in_queries", senders_check.run(load).stderr)
        for _ in range(2):
            xorcast(load, "--values", "as_in_queries")
        self.assertEqual(totals("spelled"), "2,2.000")
        other_way = senders_check.run(f"{load} --values as_in_files")
        self.assertIn("withdraw the file first", other_way.stderr)
        create("meters_own", "interval_end_seconds = 60")
        xorcast("load --table meters_own spelled.csv --values as_in_files")
        moved = xorcast(
            f"sql --window {iso(START - 60)}", "SELECT count(*) FROM meters_own"
        )
        self.assertEqual(moved.split()[-1], "2")

    def test_an_output_has_its_own_digest_and_the_guards_of_a_file(self) -> None:
        create("again", "interval_end_seconds = 60, require_line_end = true")
        header, *rows = csv(range(1)).splitlines()
        text = f"{header},pf\n" + "".join(f"{row},0.25\n" for row in rows)
        load = "load --table again again.csv --values as_in_queries"
        (ROOT / "again.csv").write_text(text[:-2])
        self.assertIn("cut short", senders_check.run(load).stderr)
        (ROOT / "again.csv").write_text(text)
        xorcast(load)
        for column in ["note VARCHAR", "pf DOUBLE"]:
            xorcast("table alter --sql", f"ALTER TABLE again ADD COLUMN {column}")
            xorcast(load)
            self.assertEqual(totals("again"), "2,2.000")
        added = xorcast(f"sql --window {iso(START)}", "SELECT sum(pf) FROM again")
        self.assertEqual(added.split()[-1], "0.5")

    def test_an_export_loads_back_as_it_was(self) -> None:
        (ROOT / "ends.csv").write_text(csv(range(60, 61)))
        meters = "ends.csv --values as_in_files"
        for table, source in [("ends", meters), ("ends_again", "ends")]:
            create(table, "interval_end_seconds = 60")
            xorcast(f"load --table {table} {source}")
            self.assertEqual(totals(table, "--provisional"), "2,2.000")
            xorcast(
                f"export --table {table} --from {iso(START)} --to {iso(START + 60)} --output {table}"
            )

    def test_a_provisional_export_may_add_rows_to_a_file_but_take_none_out(
        self,
    ) -> None:
        create("partial")
        bounds = f"--from {iso(START)} --to {iso(START + 60)}"
        export = f"export --table partial {bounds} --output partial --provisional"
        (ROOT / "first.csv").write_text(csv(range(2)))
        xorcast("load --table partial first.csv")
        xorcast(export)
        senders_check.post("/v1/write?table=partial", csv(range(2, 5)))
        xorcast(export)
        xorcast(
            f"table withdraw --table partial --source @load --window {iso(START)} --file first.csv"
        )
        self.assertIn("lacks some of its rows", senders_check.run(export).stderr)
        self.assertEqual(len(pd.read_parquet(ROOT / "partial")), 10)

    def test_a_table_that_was_made_again_takes_no_row_out_of_an_export(self) -> None:
        create("anew")
        (ROOT / "all.csv").write_text(csv(range(2)))
        (ROOT / "half.csv").write_text(csv(range(1)))
        xorcast("load --table anew all.csv")
        export = f"export --table anew --from {iso(START)} --to {iso(START + 60)} --output anew"
        xorcast(export)
        xorcast("table drop --table anew")
        create("anew")
        for file in ["half.csv", "anew"]:
            self.assertIn("lacks some of its rows", senders_check.run(export).stderr)
            self.assertEqual(len(pd.read_parquet(ROOT / "anew")), 4)
            xorcast(f"load --table anew {file}")
        xorcast(export)

    def test_a_second_export_has_no_withdrawn_rows(self) -> None:
        create("lake")
        (ROOT / "right.csv").write_text(csv(range(-60, 61, 120)))
        (ROOT / "wrong.csv").write_text(csv(range(1)))
        xorcast("load --table lake right.csv wrong.csv")
        export = f"export --table lake --from {iso(START - 60)} --to {iso(START + 120)} --output lake"
        xorcast(export)
        xorcast(
            f"table withdraw --table lake --source @load --window {iso(START)} --file wrong.csv"
        )
        self.assertIn("--replaces", senders_check.run(export).stderr)
        xorcast(f"load --table lake --from {iso(START)} --to {iso(START + 60)}")
        xorcast(export)
        self.assertEqual(len(pd.read_parquet(ROOT / "lake")), 4)


class Lines(unittest.TestCase):
    def write(self, line: str, source: str = "lines", box: int = 0) -> int:
        url = f"{node(box)['api']}/api/v2/write?precision=s&bucket={source}"
        headers = {"Authorization": f"Token {token()}"}
        return HTTP.post(
            url, f"{line} {START}", headers=headers, timeout=60
        ).status_code

    def test_fields_of_one_key_are_merged_within_a_write_and_across_two(self) -> None:
        create("split")
        xorcast("table alter --sql", "ALTER TABLE split ADD COLUMN pf DOUBLE")
        xorcast("table alter --sql", "ALTER TABLE split ADD COLUMN v DOUBLE")
        for field in ["kw=5", f"pf=0.9 {START}\nsplit,meter=a v=230"]:
            self.assertEqual(self.write(f"split,meter=a {field}"), 204)
        counts = "SELECT count(kw), count(pf), count(v) FROM split"
        answer = xorcast(f"sql --provisional --window {iso(START)}", counts)
        self.assertEqual(answer.split()[-1], "1,1,1")

    def test_a_write_that_is_refused_whole_counts_once_its_source_exists(self) -> None:
        create("alone")
        self.assertEqual(self.write('alone,meter=a kw="high"'), 400)
        self.assertEqual(self.write("alone,meter=b kw=1"), 204)
        self.assertEqual(set_aside_rows("alone", "--provisional"), 0)
        for box in range(2):
            self.assertEqual(self.write('alone,meter=a kw="high"', box=box), 400)
        self.assertIn("2 were refused", xorcast("table feeds --table alone"))

    def test_a_write_that_is_refused_whole_revives_no_stopped_source(self) -> None:
        create("ended")
        self.assertEqual(self.write("ended,meter=b kw=1"), 204)
        xorcast("table stop-feeding --table ended --source @lines")
        self.assertEqual(self.write('ended,meter=a kw="high"'), 400)
        self.assertNotIn("refused", xorcast("table feeds --table ended"))
        create("going")
        beside = f'going,meter=a kw=1 {START}\nended,meter=a kw="high"'
        self.assertEqual(self.write(beside), 422)
        self.assertNotIn("refused", xorcast("table feeds --table ended"))

    def write_window(self, table: str, bad_lines: int, box: int = 0) -> None:
        """With 120 good rows, and the bad ones beside the first rows of the next."""
        good = [f"{table},meter={m} kw=1 {START + s}" for s in range(61) for m in "ab"]
        bad = [f'{table},meter=c{it} kw="x" {START}' for it in range(bad_lines)]
        path = "/api/v2/write?precision=s&bucket=lines&ack=box"
        for lines, status in [(good[:120], 202), (good[120:] + bad, 422)]:
            answer = senders_check.post(path, "\n".join(lines), box)
            self.assertEqual(answer.status_code, status)

    def test_refused_lines_hold_their_window_back_until_they_are_dismissed(
        self,
    ) -> None:
        create("refusing", "lateness_seconds = 0, bad_rows_percent = 1")
        self.write_window("refusing", 2, box=7)
        for fault in ["kill", "restart"]:
            xorcast(f"cluster fault {fault} {node(7)['name']}")
        feeds = "table feeds --table refusing"
        eventually(lambda: "122 rows, of which 2 were refused" in xorcast(feeds))
        self.assertIsNone(totals("refusing"))
        xorcast(f"table dismiss --table refusing --window {iso(START)} --keep-rows")
        eventually(lambda: totals("refusing") == "120,120.000")
        self.assertEqual(set_aside_rows("refusing"), 2)

    def test_a_garbled_line_counts_and_one_of_another_measurement_does_not(
        self,
    ) -> None:
        create("torn")
        lines = f"cpu idle=1 1\n5 {START}\ntorn,meter=a kw=1"
        self.assertEqual(self.write(lines), 422)
        self.assertEqual(set_aside_rows("torn", "--provisional"), 1)

    def test_one_bad_line_needs_no_operator_if_the_table_tolerates_it(self) -> None:
        create("tolerant", "lateness_seconds = 0, bad_rows_percent = 1")
        self.write_window("tolerant", 1)
        eventually(lambda: totals("tolerant") == "120,120.000")
        self.assertEqual(set_aside_rows("tolerant"), 1)

    def test_a_row_without_a_usable_time_counts_against_the_tolerance(self) -> None:
        create("wild")
        body = csv(range(100)) + "c,1970-01-01,1\n"
        self.assertEqual(
            senders_check.post("/v1/write?table=wild", body).status_code, 400
        )
        xorcast("table alter --sql", "ALTER TABLE wild SET (bad_rows_percent = 1)")
        self.assertEqual(
            senders_check.post("/v1/write?table=wild", body).status_code, 204
        )

    def test_no_column_is_added_that_would_refuse_a_running_sender(self) -> None:
        columns = "meter VARCHAR, ts TIMESTAMP, rev INT, kw INT"
        (ROOT / "grown.sql").write_text(
            f"CREATE TABLE grown ({columns}, PRIMARY KEY (meter, ts)) WITH (version_column = 'rev')"
        )
        xorcast("table create --schema grown.sql")
        line = "grown,meter=a rev=1i,kw=1i,rssi=-70i,pf=1i"
        self.assertEqual(self.write(line, box=4), 204)
        add = "ALTER TABLE grown ADD COLUMN pf INT"
        self.assertIn(
            'give "rssi",', senders_check.run("table alter --sql", add).stderr
        )
        answer = HTTP.post(
            f"{node(0)['api']}/v1/table/alter",
            json={"statement": add},
            headers={"Authorization": f"Bearer {token('admin')}"},
            timeout=60,
        )
        self.assertEqual(answer.status_code, 400)
        xorcast("table alter --sql", "ALTER TABLE grown SET (ignored_columns = 'rssi')")
        xorcast("table alter --sql", add)
        self.assertEqual(self.write(line.removesuffix(",pf=1i"), box=4), 204)

    def test_known_issue_a_new_column_refuses_a_sender_that_no_box_remembers(
        self,
    ) -> None:
        columns = "meter VARCHAR, ts TIMESTAMP, rev INT, kw INT"
        (ROOT / "unheard.sql").write_text(
            f"CREATE TABLE unheard ({columns}, PRIMARY KEY (meter, ts)) WITH (version_column = 'rev')"
        )
        xorcast("table create --schema unheard.sql")
        xorcast("table alter --sql", "ALTER TABLE unheard ADD COLUMN pf INT")
        self.assertEqual(self.write("unheard,meter=a rev=1i,kw=1i,rssi=-70i"), 400)

    def test_known_issue_a_refused_row_that_comes_again_in_another_batch_counts_twice(
        self,
    ) -> None:
        create("repeated")
        for meter in "ab":
            lines = f'repeated,meter={meter} kw=1 {START}\nrepeated,meter=c kw="x"'
            self.assertEqual(self.write(lines), 422)
        self.assertEqual(set_aside_rows("repeated", "--provisional"), 2)

    def test_a_file_that_may_misspell_a_reading_is_refused_until_that_is_denied(
        self,
    ) -> None:
        columns = "meter VARCHAR, ts TIMESTAMP, rev INT, kw INT, pf INT"
        options = "version_column = 'rev', optional = 'pf'"
        (ROOT / "revised.sql").write_text(
            f"CREATE TABLE revised ({columns}, PRIMARY KEY (meter, ts)) WITH ({options})"
        )
        xorcast("table create --schema revised.sql")
        (ROOT / "revised.csv").write_text(f"meter,ts,rev,kw,fp\na,{iso(START)},2,1,1\n")
        load, cure = "load --table revised revised.csv", "SET (ignored_columns = 'fp')"
        self.assertIn(cure, senders_check.run(load).stderr)
        xorcast("table alter --sql", f"ALTER TABLE revised {cure}")
        xorcast(load)


class Limits(unittest.TestCase):
    def test_a_join_on_long_texts_that_compress_well(self) -> None:
        create("long")
        rows = (f"{it}{'x' * 1_000_000},{iso(START)},1\n" for it in range(150))
        with gzip.open(ROOT / "long.gz", "wt", compresslevel=1) as file:
            file.write("meter,ts,kw\n")
            file.writelines(rows)
        xorcast("load --table long long.gz")
        join = "SELECT count(*) FROM long a JOIN long b ON a.meter = b.meter"
        done = senders_check.run(f"sql --window {iso(START)}", join)
        self.assertEqual(done.stdout.split()[1:], ["150"], done.stderr)

    def test_a_plain_body_over_the_limit_is_refused_for_good(self) -> None:
        host, port = node(0)["api"].removeprefix("http://").split(":")
        head = f"POST /api/v2/write HTTP/1.1\r\nHost: x\r\nAuthorization: Token {token()}\r\nContent-Length: {17 << 20}\r\n\r\n"
        with (
            socket.create_connection((host, port), 60) as peer,
            ThreadPoolExecutor() as pool,
        ):
            pool.submit(peer.sendall, head.encode() + b"\n" * (17 << 20))
            self.assertEqual(peer.recv(4096).split()[1], b"413")


if __name__ == "__main__":
    unittest.main()
