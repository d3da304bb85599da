"""Has a local cluster warn the real Alertmanager and Mosquitto, under faults. Usage: receivers_check.py PATH_TO_XORCAST"""

import contextlib
import datetime as dt
import hashlib
import json
import re
import select
import signal
import socket
import socketserver
import ssl
import subprocess
import threading
import time
import unittest
from pathlib import Path
from typing import Any

import psycopg
from control_room import (
    ALERTMANAGER,
    BROKER_PORT,
    HTTP,
    ROOT,
    at_alertmanager,
    at_broker,
    eventually,
    iso,
    leader,
    listed,
    node,
    notices,
    open_room,
    run,
    servers,
    start,
    start_receivers,
    stop,
    subscribe,
    xorcast,
)

WINDOW_S = 5
# Each has two meters, which report to the last box of a segment.
FEEDERS = {"north": 2, "süd/1+#": 5, "west": 8}
NORTH, SOUTH, WEST = FEEDERS
FINE, OVER, SHORT = [1, 1], [9, 9], [1]
SQL = {
    "readings": "CREATE TABLE readings (feeder VARCHAR, meter INTEGER, ts TIMESTAMP, kw INTEGER)"
    f" WITH (window_seconds = {WINDOW_S}, sources = 'announced')",
    "load": "SELECT feeder, sum(kw) AS kw, count(kw) AS n, 2 AS due FROM readings GROUP BY 1",
    "forecast": "SELECT feeder, kw + 1 AS kw FROM results.load",
    "overload": "SELECT feeder, kw AS peak_kw, kw > 10 AS is_over FROM results.forecast",
    "weather": f"CREATE TABLE weather (ts TIMESTAMP, temp INTEGER) WITH (window_seconds = {WINDOW_S})",
    "wind": f"CREATE TABLE wind (ts TIMESTAMP, kw INTEGER) WITH (window_seconds = {WINDOW_S})",
    "net": "SELECT feeder, l.kw - w.kw AS kw FROM results.load l, wind w WHERE ts = window_end()",
    "net_overload": "SELECT feeder, kw > 10 AS is_over FROM results.net",
    "ratings": "CREATE TABLE ratings (feeder VARCHAR, kw INTEGER) WITH (lookup = true)",
    "outlook": "SELECT feeder, max(l.kw) AS peak, max(CAST(l.kw = 3 AS INTEGER)) AS has_had_3, max(r.kw) AS rating, max(temp) AS temp"
    " FROM results.load l JOIN ratings r USING (feeder), weather WHERE ts = window_end() GROUP BY 1",
    "solar": f"CREATE TABLE solar (ts TIMESTAMP, kw INTEGER) WITH (window_seconds = {WINDOW_S})",
    "recent": "SELECT feeder, min(kw) > 10 AS is_over FROM results.load GROUP BY 1",
    "sifted": "SELECT feeder, max(kw) > 10 AS is_over FROM results.load WHERE missing_share = 0 GROUP BY 1",
    "risen": "SELECT feeder, min(kw) = 2 AND sum(CAST(kw = 30 AS INTEGER)) > 3 AS is_over FROM results.load WHERE missing_share < 0.2 GROUP BY 1",
    "stations": "CREATE TABLE stations (ts TIMESTAMP, name VARCHAR, temp INTEGER, PRIMARY KEY (name, ts))"
    f" WITH (window_seconds = {WINDOW_S})",
    "pooled": "SELECT feeder, CASE WHEN max(kw + temp) > 10 THEN true WHEN count(temp) = 2 THEN false END AS is_over"
    " FROM results.load, stations WHERE ts = window_end() GROUP BY 1",
    "tolerant": "SELECT 'all' AS feeder, max(kw) > 7 AS is_over, count(kw) AS n, 6 AS due FROM readings GROUP BY 1",
    "weighed": "SELECT feeder, sum(kw) > 7 AS is_over, sum(kw) AS n, 18 AS due FROM readings GROUP BY 1",
    "lacking": "SELECT feeder, kw > 10 AS is_over FROM results.load WHERE window_start = window_start()",
    "total": "SELECT 'all' AS feeder, sum(n) AS n, sum(due) AS due FROM results.load GROUP BY 1",
    "recalled": "SELECT feeder, bool_or(kw = 555) AS is_over FROM results.load GROUP BY 1",
    "both": "SELECT feeder, sum(kw) + coalesce((SELECT sum(kw) FROM solar), 0) > 10 AS is_over, count(kw) AS n, 2 AS due FROM readings GROUP BY 1",
    "direct": "SELECT feeder, sum(kw) > 10 AS is_over, count(kw) AS n, 2 AS due FROM readings GROUP BY 1",
}
COUNTED = "--key feeder --count n --expected due"
ALERTS = ["overload", "direct"]

# What each feeder's meters read now. Without any, its collector is down.
loads = {feeder: FINE for feeder in FEEDERS}
# By window and feeder, the lines of its receipt.
receipts: dict[tuple[int, str], list[str]] = {}
spools: dict[str, Path] = {}
has_ended = threading.Event()


def last_closed() -> int:
    return int(time.time() - 1) // WINDOW_S * WINDOW_S - WINDOW_S


def deliver(start: int, feeder: str, kws: list[int]) -> None:
    lines = receipts.setdefault((start, feeder), [])
    name, rows = (
        f"{start}-{len(lines)}.csv",
        (f"{feeder},{at},{iso(start)},{kw}\n" for at, kw in enumerate(kws)),
    )
    text = "feeder,meter,ts,kw\n" + "".join(rows)
    lines.append(f"{hashlib.sha256(text.encode()).hexdigest()}  {name}\n")
    for file, content in [(name, text), (f"{iso(start)}.receipt", "".join(lines))]:
        draft = spools[feeder] / f".{file}"
        draft.write_text(content)
        draft.rename(draft.with_name(file))


def collect() -> None:
    while not has_ended.wait(WINDOW_S - time.time() % WINDOW_S + 0.05):
        start = int(time.time()) // WINDOW_S * WINDOW_S - WINDOW_S
        for feeder, kws in loads.copy().items():
            if kws:
                deliver(start, feeder, kws)


class Gate(socketserver.ThreadingTCPServer):
    """Passes TLS connections on to a port, but for those of one box."""

    daemon_threads, block_on_close = True, False

    def __init__(self, port: int, barred_box: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.port, self.barred_box, self.refusals = port, barred_box, 0
        self.tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self.tls.load_cert_chain(ROOT / "gate.crt", ROOT / "gate.key")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: Any, client_address: Any) -> None:
        owner = ["ss", "-Htnp", f"sport = :{client_address[1]}"]
        pids = re.findall(r"pid=(\d+)", subprocess.check_output(owner, text=True))
        if any(
            self.barred_box in Path(f"/proc/{it}/cmdline").read_text() for it in pids
        ):
            self.refusals += 1
            return
        with (
            contextlib.suppress(OSError),
            self.tls.wrap_socket(request, server_side=True) as outer,
            socket.create_connection(("127.0.0.1", self.port)) as inner,
        ):
            while True:
                ready = select.select([outer, inner], [], [])[0][0]
                if not (data := ready.recv(1 << 16)):
                    return
                (inner if ready is outer else outer).sendall(data)


def make_certificates() -> None:
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    signed = "-CA ca.crt -CAkey ca.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    for name, more in [("ca", ""), ("gate", signed)]:
        command = f"{new} -subj /CN={name} -keyout {name}.key -out {name}.crt {more}"
        subprocess.run(command.split(), cwd=ROOT, check=True, capture_output=True)


def setUpModule() -> None:
    open_room()
    unittest.addModuleCleanup(xorcast, "cluster down")
    xorcast("cluster up --segments 3 --nodes-per-segment 3 -s 1")
    start("messages", *subscribe())
    for name, sql in SQL.items():
        (ROOT / f"{name}.sql").write_text(sql)
    for table in ["readings", "weather", "wind", "solar", "stations", "ratings"]:
        xorcast(f"table create --schema {table}.sql")
    for feeder, box in FEEDERS.items():
        xorcast(f"table start-feeding --table readings --node {node(box)['name']}")
        spools[feeder] = ROOT / "c" / node(box)["spool_dir"] / "readings"
        spools[feeder].mkdir(exist_ok=True)
    threading.Thread(target=collect, daemon=True).start()
    unittest.addModuleCleanup(has_ended.set)
    xorcast(f"schedule set --name load --sql load.sql {COUNTED} --grace 1")
    xorcast("schedule set --name forecast --sql forecast.sql --grace 1")
    options = "--alert feeder --when is_over --grace 1 --stale-after 40"
    xorcast(f"schedule set --name overload --sql overload.sql {options}")
    xorcast(f"schedule set --name direct --sql direct.sql {options} {COUNTED}")
    xorcast(f"warning set-receiver --name room --url {ALERTMANAGER} --label site=1")
    xorcast("warning set-receiver --name scada --url mqtt://grid@127.0.0.1/site/1")
    let_windows_pass(2)


def let_windows_pass(count: int) -> None:
    """Until every alert has judged so many windows that close from now on."""
    last = (int(time.time()) // WINDOW_S + count - 1) * WINDOW_S

    def has_judged(alert: Any) -> bool:
        return dt.datetime.fromisoformat(alert["window"] or iso(0)).timestamp() >= last

    eventually(lambda: sum(map(has_judged, listed()["alerts"])) == len(ALERTS))


def let_island_judge(box: str, alert: str, count: int) -> None:
    """Until it has judged so many more windows."""
    last = last_closed() + count * WINDOW_S

    def has_judged() -> bool:
        found = listed(f"--node {box}")
        windows = (it["window"] for it in found["alerts"] if it["schedule"] == alert)
        judged = dt.datetime.fromisoformat(next(windows, None) or iso(0))
        return bool(found["island"]) and judged.timestamp() >= last

    eventually(has_judged)


def until_firing(*keys: str | None) -> None:
    """None stands for the warning that an alert is stale."""
    wanted = sorted(((alert, key) for alert in ALERTS for key in keys), key=str)
    eventually(lambda: all(at() == wanted for at in (at_alertmanager, at_broker)))


class Warnings(unittest.TestCase):
    def setUp(self) -> None:
        loads.update({feeder: FINE for feeder in FEEDERS})
        until_firing()
        time.sleep(2)
        notices.clear()
        self.earlier_messages = len((ROOT / "messages.log").read_text().splitlines())

    def assert_changes(self, key: str, *levels: bool) -> None:
        """Alertmanager has told of just these, and the key's topic has changed just so."""
        time.sleep(3)
        lines = (
            (ROOT / "messages.log").read_text().splitlines()[self.earlier_messages :]
        )
        messages = [json.loads(it) for it in lines]
        for alert in ALERTS:
            own = [
                it
                for it in notices
                if (it["labels"]["alertname"], it["labels"].get("key")) == (alert, key)
            ]
            self.assertEqual(tuple(it["status"] == "firing" for it in own), levels, own)
            words = [
                (it["firing"], it["since"])
                for it in messages
                if (it["schedule"], it["key"]) == (alert, key)
            ]
            changes = [
                it[0] for at, it in enumerate(words) if at == 0 or it != words[at - 1]
            ]
            self.assertEqual(tuple(changes), levels, words)

    def test_a_warning_is_raised_once_and_cleared_once_whoever_leads(self) -> None:
        loads[SOUTH] = OVER
        until_firing(SOUTH)
        firing = next(it for it in listed()["firing"] if it["schedule"] == "overload")
        self.assertEqual((firing["key"], firing["figures"]), (SOUTH, {"peak_kw": "19"}))
        token = {
            "Authorization": f"Bearer {(ROOT / 'c/read.token').read_text().strip()}"
        }
        page = HTTP.get(
            node(leader())["api"] + "/metrics", headers=token, timeout=30
        ).text
        self.assertIn(f'xorcast_warning{{schedule="overload",key="{SOUTH}"}} 1\n', page)

        # Only what the log has kept can hold it up from here on.
        loads[SOUTH] = SHORT
        let_windows_pass(2)
        killed = node(leader())["name"]
        xorcast(f"cluster fault kill {killed}")
        let_windows_pass(2)
        xorcast(f"cluster fault restart {killed}")
        eventually(
            lambda: all(
                "lacks 50.00%" in (it["unknown"] or "") for it in listed()["firing"]
            )
        )
        self.assertEqual([it["key"] for it in listed()["firing"]], [SOUTH] * 2)

        paused = node(leader())["name"]
        xorcast(f"cluster fault pause {paused}")
        loads[SOUTH] = FINE
        let_windows_pass(2)
        xorcast(f"cluster fault resume {paused}")
        until_firing()
        let_windows_pass(2)
        self.assert_changes(SOUTH, True, False)
        self.assertEqual(notices[0]["labels"]["site"], "1")

    def test_late_rows_of_an_old_window_raise_nothing(self) -> None:
        let_windows_pass(3)
        old = max(start for start, _ in receipts.copy()) - 2 * WINDOW_S
        deliver(old, NORTH, [50])
        fetch = f"schedule result --name overload --provisional --output old.csv --window {iso(old)}"
        eventually(
            lambda: (
                run(fetch).returncode == 0
                and f"{NORTH},53," in (ROOT / "old.csv").read_text()
            )
        )
        where = f"WHERE feeder = '{NORTH}' AND window_start = '{iso(old)}'"
        both = f"SELECT f.kw, r.kw FROM first.load f JOIN results.load r USING (feeder, window_start) {where}"
        self.assertEqual(xorcast("sql --provisional", both).split()[-1], "2,52")
        let_windows_pass(1)
        self.assert_changes(NORTH)

    def test_silence_clears_nothing_and_raises_a_warning_of_its_own(self) -> None:
        loads[NORTH] = OVER
        until_firing(NORTH)
        loads.update({feeder: [] for feeder in FEEDERS})
        until_firing(NORTH, None)
        self.assertIn("the alert is stale", run("doctor").stdout)
        loads.update({SOUTH: FINE, WEST: FINE})
        until_firing(NORTH)
        for alert in ALERTS:
            xorcast(f"warning dismiss --name {alert} --key {NORTH}")
        until_firing()
        self.assert_changes(NORTH, True, False)

    def test_receivers_that_hang_delay_nothing_and_learn_all_after_a_restart(
        self,
    ) -> None:
        loads[NORTH] = OVER
        until_firing(NORTH)
        servers["alertmanager"].send_signal(signal.SIGSTOP)
        loads.update({NORTH: SHORT, WEST: OVER})
        eventually(lambda: {key for _, key in at_broker()} == {NORTH, WEST})
        servers["broker"].send_signal(signal.SIGSTOP)
        let_windows_pass(2)
        eventually(lambda: xorcast("warning list").count("CANNOT BE REACHED") == 2)
        stop("alertmanager", "broker")
        start_receivers()
        until_firing(NORTH, WEST)

    def test_an_island_raises_and_clears_its_own_keys_and_no_others(self) -> None:
        own, other = (WEST, NORTH) if leader() < 6 else (NORTH, WEST)
        box = node(FEEDERS[own])["name"]
        loads[other] = OVER
        until_firing(other)
        xorcast(f"cluster fault isolate {FEEDERS[own] // 3}")
        self.addCleanup(xorcast, f"cluster fault rejoin {FEEDERS[own] // 3}")
        for kws, firing in [
            (OVER, [own, other]),
            (FINE, [other]),
            (OVER, [own, other]),
        ]:
            loads[own] = kws
            until_firing(*firing)
            let_windows_pass(1)
        self.assertTrue(listed(f"--node {box}")["island"])
        xorcast(f"cluster fault rejoin {FEEDERS[own] // 3}")
        eventually(lambda: len(listed()["firing"]) == 4)
        loads[own] = FINE
        until_firing(other)
        self.assert_changes(own, True, False, True, False)
        self.assert_changes(other, True)

    def test_an_island_forecasts_from_its_history_also_after_a_restart(self) -> None:
        now = int(time.time()) // WINDOW_S * WINDOW_S
        old, ahead = now - 1500, range(now - 20, now + 600, WINDOW_S)
        for table, lines in [
            ("weather", ["ts,temp", *(f"{iso(it)},21" for it in ahead)]),
            ("ratings", ["feeder,kw", *(f"{it},400" for it in FEEDERS)]),
            (
                "readings",
                ["feeder,meter,ts,kw", *(f"{it},0,{iso(old)},777" for it in FEEDERS)],
            ),
        ]:
            (ROOT / f"{table}.csv").write_text("\n".join([*lines, ""]))
            xorcast(
                f"{'ingest --node n000' if table == 'ratings' else 'load'} --table {table} {table}.csv"
            )
        xorcast(
            f"schedule backfill --name load --from {iso(old)} --to {iso(old + WINDOW_S)}"
        )
        self.assertIn(
            "stops on an island",
            xorcast("schedule set --name wide --sql load.sql --lookback 10"),
        )
        said = xorcast(
            f"schedule set --name outlook --sql outlook.sql --lookback 1800 --lookahead {WINDOW_S} --forecasts"
        )
        self.assertNotIn("stops on an island", said)
        for name in ["wide", "outlook"]:
            self.addCleanup(xorcast, f"schedule remove --name {name}")
        own = WEST if leader() < 6 else NORTH
        boxes = [node(FEEDERS[own] - it)["name"] for it in range(3)]

        def has_rows(box: str, *rows: str) -> bool:
            done = run(
                f"schedule live --name outlook --output live.csv --node {box} --window {iso(last_closed())}"
            )
            found = (
                (ROOT / "live.csv").read_text().splitlines()[1:]
                if done.returncode == 0
                else []
            )
            return (
                sorted(found) == sorted(rows)
                and "windows of its history" in done.stdout
            )

        eventually(
            lambda: all(
                has_rows(it, *(f"{key},777,0,400,21" for key in FEEDERS))
                for it in boxes
            )
        )
        self.assertEqual(
            xorcast("sql", "SELECT max(peak) FROM live.outlook").split()[-1], "777"
        )
        xorcast(
            "schedule result --name outlook --output out.csv --provisional --wait 60"
        )
        self.assertIn(f"{own},777,0,400,21\n", (ROOT / "out.csv").read_text())
        xorcast(f"cluster fault isolate {FEEDERS[own] // 3}")
        self.addCleanup(xorcast, f"cluster fault rejoin {FEEDERS[own] // 3}")
        loads[own] = [1, 2]
        eventually(lambda: has_rows(boxes[0], f"{own},777,1,400,21"))
        loads[own] = OVER
        for fault in ["kill", "restart"]:
            for box in boxes:
                xorcast(f"cluster fault {fault} {box}")
        eventually(lambda: has_rows(boxes[1], f"{own},777,1,400,21"))
        host, port = node(FEEDERS[own])["postgres"].split(":")
        token = (ROOT / "c/admin.token").read_text().strip()
        with psycopg.connect(
            host=host, port=port, user="anna", password=token, dbname="xorcast"
        ) as connection:
            query = "SELECT feeder, peak + kw, provisional FROM live.outlook JOIN ratings USING (feeder) WHERE kw > %s"
            self.assertEqual(
                connection.execute(query, [0]).fetchall(), [(own, 1177, True)]
            )
        until_firing(own)

    def test_a_segment_that_is_cut_off_takes_no_warning_away_with_its_weather(
        self,
    ) -> None:
        now = int(time.time()) // WINDOW_S * WINDOW_S
        rows = "".join(f"{iso(it)},1\n" for it in range(now, now + 600, WINDOW_S))
        (ROOT / "wind.csv").write_text("ts,kw\n" + rows)
        spools[NORTH].with_name("wind").mkdir()
        (ROOT / "wind.csv").rename(spools[NORTH].with_name("wind") / "wind.csv")
        eventually(lambda: iso(now + 590)[:16] in xorcast("table windows --table wind"))
        xorcast(
            f"schedule set --name net --sql net.sql --lookback 0 --lookahead {WINDOW_S} --forecasts --handles-gaps wind --grace 1"
        )
        self.addCleanup(xorcast, "schedule remove --name net")
        xorcast(
            "schedule set --name net_overload --sql net_overload.sql --alert feeder --when is_over --stale-after 600"
        )
        self.addCleanup(xorcast, "schedule remove --name net_overload")
        for box in range(0, 9, 3):
            xorcast(
                f"schedule live --name net --output live.csv --node {node(box)['name']} --wait 60"
            )
        xorcast("cluster fault isolate 0")
        self.addCleanup(xorcast, "cluster fault rejoin 0")
        time.sleep(2 * WINDOW_S)
        loads[SOUTH] = OVER
        eventually(lambda: ("net_overload", SOUTH) in at_alertmanager())
        loads[SOUTH] = FINE
        eventually(lambda: at_alertmanager() == [])

    def test_an_island_clears_nothing_by_a_short_history_or_a_count_of_two_tables(
        self,
    ) -> None:
        own = WEST if leader() < 6 else NORTH
        now = int(time.time()) // WINDOW_S * WINDOW_S
        rows = "".join(f"{iso(it)},0\n" for it in range(now, now + 600, WINDOW_S))
        (ROOT / "solar.csv").write_text("ts,kw\n" + rows)
        xorcast("load --table solar solar.csv")
        for name, options in [
            ("recent", f"--lookback {2 * WINDOW_S} --handles-gaps="),
            ("sifted", f"--lookback {2 * WINDOW_S} --handles-gaps results.load"),
            ("both", f"--lookback 0 --lookahead 0 {COUNTED}"),
        ]:
            self.set_alert(name, options)
        loads[own] = OVER
        raised = {("recent", own), ("sifted", own), ("both", own)}
        eventually(lambda: raised <= set(at_alertmanager()))
        xorcast(f"cluster fault isolate {FEEDERS[own] // 3}")
        self.addCleanup(xorcast, f"cluster fault rejoin {FEEDERS[own] // 3}")

        def says(alert: str, words: str) -> bool:
            found = listed(f"--node {node(FEEDERS[own])['name']}")
            return found["island"] and any(
                it["schedule"] == alert and words in (it["unknown"] or "")
                for it in found["firing"]
            )

        eventually(lambda: all(says(it, "") for it in ["recent", "sifted", "both"]))
        loads[own] = SHORT
        eventually(lambda: says("recent", "lacks 50.00%"))
        eventually(lambda: says("sifted", "has no rows"))
        loads[own] = FINE
        eventually(lambda: says("recent", "looks back on"))
        eventually(lambda: at_alertmanager() == [("both", own)])
        self.assertTrue(says("both", "may lack rows"))

    def set_alert(self, name: str, options: str) -> None:
        xorcast(
            f"schedule set --name {name} --sql {name}.sql --alert feeder --when is_over --grace 1 --stale-after 600 {options}"
        )
        self.addCleanup(xorcast, f"schedule remove --name {name}")

    def isolate(self, feeder: str) -> None:
        xorcast(f"cluster fault isolate {FEEDERS[feeder] // 3}")
        self.addCleanup(xorcast, f"cluster fault rejoin {FEEDERS[feeder] // 3}")

    def test_an_island_raises_a_warning_from_history_that_is_sifted(self) -> None:
        own = WEST if leader() < 6 else NORTH
        self.set_alert(
            "risen", f"--lookback {40 * WINDOW_S} --handles-gaps results.load"
        )
        # The alert must keep the grid's whole results, drop its short ones, and keep the island's own.
        for kws, windows in [(FINE, 2), (SHORT, 4)]:
            loads[own] = kws
            time.sleep(windows * WINDOW_S)
        self.isolate(own)
        loads[own] = [15, 15]
        eventually(lambda: ("risen", own) in at_alertmanager())

    def test_an_island_holds_a_key_for_which_a_station_has_no_row(self) -> None:
        own = WEST if leader() < 6 else NORTH
        now = int(time.time()) // WINDOW_S * WINDOW_S
        times = range(now - 1500, now + 600, WINDOW_S)
        rows = "".join(f"{iso(it)},mild,0\n" for it in times)
        (ROOT / "stations.csv").write_text(
            f"ts,name,temp\n{iso(times[0])},hot,20\n{rows}"
        )
        xorcast("load --table stations stations.csv")
        self.set_alert(
            "pooled",
            f"--lookback 0 --lookahead {WINDOW_S} --forecasts --handles-gaps stations",
        )
        loads[own] = OVER
        eventually(lambda: ("pooled", own) in at_alertmanager())
        time.sleep(2 * WINDOW_S)
        self.isolate(own)
        loads[own] = FINE

        def is_held() -> bool:
            found = listed(f"--node {node(FEEDERS[own])['name']}")
            self.assertIn(("pooled", own), at_alertmanager())
            return found["island"] and any(
                "neither true nor false" in (it["unknown"] or "")
                for it in found["firing"]
            )

        eventually(is_held)
        eventually(lambda: at_alertmanager() == [("pooled", own)])

    def test_an_island_goes_by_what_is_due_and_not_by_a_count_that_has_fallen(
        self,
    ) -> None:
        own = WEST if leader() < 6 else NORTH
        loads[own] = OVER
        self.set_alert("weighed", f"{COUNTED} --max-missing 0.5")
        eventually(lambda: ("weighed", own) in at_alertmanager())
        # The load stands for the count: 18, then 8 by new SQL, then 6. That lacks a quarter of 8, and two thirds of 18.
        loads[own] = [4, 4]
        time.sleep(3 * WINDOW_S)
        (ROOT / "sorted.sql").write_text(SQL["weighed"] + " ORDER BY 1")
        xorcast("schedule set --name weighed --sql sorted.sql")
        time.sleep(3 * WINDOW_S)
        self.isolate(own)
        loads[own] = [3, 3]
        let_island_judge(node(FEEDERS[own])["name"], "weighed", 5)
        self.assertEqual(at_alertmanager(), [("weighed", own)])

    def test_an_island_clears_nothing_over_history_that_is_void(self) -> None:
        own, old = WEST if leader() < 6 else NORTH, last_closed() + 2 * WINDOW_S
        # That window cannot run again without its third meter, as its query would divide by zero.
        fragile = SQL["load"].replace(
            "2 AS due",
            f"count(kw) AS due, 1 // (sum(count(kw)) OVER () - 6 + 99 * (max(ts) <> '{iso(old)}')::INT)",
        )
        (ROOT / "third.csv").write_text(f"feeder,meter,ts,kw\n{own},2,{iso(old)},1\n")
        xorcast("load --table readings third.csv")
        (ROOT / "fragile.sql").write_text(fragile)
        (ROOT / "over_fragile.sql").write_text(
            "SELECT feeder, arg_max(kw, window_start) > 10 AS is_over FROM results.fragile GROUP BY 1"
        )
        reach = f"--from {iso(old)} --lookahead 0 --lookback"
        xorcast(f"schedule set --name fragile --sql fragile.sql {COUNTED} {reach} 0")
        self.addCleanup(xorcast, "schedule remove --name fragile")
        self.set_alert("over_fragile", f"{reach} 600 --handles-gaps=")
        loads[own] = OVER
        eventually(lambda: ("over_fragile", own) in at_alertmanager())
        xorcast(
            f"schedule result --name fragile --window {iso(old)} --output old.csv --wait 60"
        )
        xorcast(
            f"table withdraw --table readings --source @load --window {iso(old)} --file third.csv"
        )
        time.sleep(4 * WINDOW_S)
        self.isolate(own)
        loads[own], box = FINE, node(FEEDERS[own])["name"]
        let_island_judge(box, "over_fragile", 4)
        self.assertIn(("over_fragile", own), at_alertmanager())
        self.assertIn("is void", xorcast(f"warning list --node {box}"))

    def test_an_island_gives_a_chained_result_its_share_of_the_grids(self) -> None:
        own = WEST if leader() < 6 else NORTH
        xorcast(f"schedule set --name total --sql total.sql --grace 1 {COUNTED}")
        self.addCleanup(xorcast, "schedule remove --name total")
        ask = f"schedule live --name total --node {node(FEEDERS[own])['name']} --output total.csv"

        def gives(row: str) -> bool:
            done = run(f"{ask} --window {iso(last_closed())}")
            return not done.returncode and row in (ROOT / "total.csv").read_text()

        time.sleep(4 * WINDOW_S)
        eventually(lambda: gives("all,6,6,0\n"))
        self.isolate(own)
        eventually(lambda: gives("all,2,2,0.6667\n"))

    def test_neither_side_of_a_cut_excuses_what_the_other_may_have(self) -> None:
        own = WEST if leader() < 6 else NORTH
        self.addCleanup(xorcast, "warning dismiss --name tolerant --key all")
        # One key has the meters of all three segments. Either side lacks less of it than it may.
        self.set_alert("tolerant", f"{COUNTED} --max-missing 0.7")
        box = node(FEEDERS[own])["name"]
        for high in [SOUTH, own]:
            loads[high] = OVER
            eventually(lambda: ("tolerant", "all") in at_alertmanager())
            time.sleep(WINDOW_S)
            self.isolate(own)
            let_island_judge(box, "tolerant", 4)
            xorcast(f"cluster fault rejoin {FEEDERS[own] // 3}")
            own_notices = [it for it in notices if it["labels"].get("key") == "all"]
            self.assertEqual([it["status"] for it in own_notices], ["firing"])
            loads[high] = FINE
            eventually(
                lambda: any(
                    it["labels"].get("key") == "all" and it["status"] == "resolved"
                    for it in notices
                )
            )
            notices.clear()

    def test_a_side_that_recovers_ends_no_warning_that_the_other_has_too(self) -> None:
        own = WEST if leader() < 6 else NORTH
        self.addCleanup(xorcast, "warning dismiss --name tolerant --key all")
        self.set_alert("tolerant", f"{COUNTED} --max-missing 0.7")
        box = node(FEEDERS[own])["name"]
        for first, last in [(SOUTH, own), (own, SOUTH)]:
            loads[first] = loads[last] = OVER
            eventually(lambda: ("tolerant", "all") in at_alertmanager())
            time.sleep(WINDOW_S)
            self.isolate(own)
            let_island_judge(box, "tolerant", 3)
            loads[first] = FINE
            let_island_judge(box, "tolerant", 3)
            xorcast(f"cluster fault rejoin {FEEDERS[own] // 3}")
            own_notices = [it for it in notices if it["labels"].get("key") == "all"]
            self.assertEqual([it["status"] for it in own_notices], ["firing"])
            loads[last] = FINE
            eventually(lambda: at_alertmanager() == [])
            time.sleep(2)
            notices.clear()

    def test_both_sides_clear_a_key_that_lacks_no_more_than_before_the_cut(
        self,
    ) -> None:
        own, other = (WEST, NORTH) if leader() < 6 else (NORTH, WEST)
        self.set_alert(
            "lacking",
            f"--lookback {WINDOW_S} --lookahead 0 --handles-gaps results.load --max-missing 0.5",
        )
        # Each has lost a meter for good.
        loads[own] = loads[other] = [19]
        self.addCleanup(loads.update, {own: FINE, other: FINE})
        time.sleep(10 * WINDOW_S)
        self.isolate(own)
        let_island_judge(node(FEEDERS[own])["name"], "lacking", 3)
        self.assertLessEqual(
            {("lacking", own), ("lacking", other)}, set(at_alertmanager())
        )
        loads[own] = loads[other] = SHORT
        eventually(lambda: all(it[0] != "lacking" for it in at_alertmanager()))

    def test_an_islands_warning_stays_on_its_list_while_it_rejoins(self) -> None:
        own = WEST if leader() < 6 else NORTH
        box = node(FEEDERS[own] - 2)
        token = (ROOT / "c/read.token").read_text().strip()

        def ask() -> tuple[bool, bool]:
            found = HTTP.get(
                box["api"] + "/v1/warnings",
                headers={"Authorization": f"Bearer {token}"},
                timeout=30,
            ).json()
            keys = [(it["schedule"], it.get("key")) for it in found["firing"]]
            return found["island"], ("overload", own) in keys

        self.isolate(own)
        loads[own] = OVER
        eventually(lambda: ask() == (True, True))
        loads[own] = []
        time.sleep(2 * WINDOW_S)
        xorcast(f"cluster fault rejoin {FEEDERS[own] // 3}")
        end = time.monotonic() + 2
        while time.monotonic() < end:
            is_island, is_listed = ask()
            self.assertTrue(is_listed)
            end = time.monotonic() + 2 if is_island else end

    def test_an_island_borrows_history_that_a_box_lacks_or_else_clears_nothing(
        self,
    ) -> None:
        own, old = WEST if leader() < 6 else NORTH, last_closed() - 1200
        (ROOT / "old.csv").write_text(f"feeder,meter,ts,kw\n{own},0,{iso(old)},555\n")
        xorcast("load --table readings old.csv")
        xorcast(
            f"schedule backfill --name load --from {iso(old)} --to {iso(old + WINDOW_S)}"
        )
        self.set_alert("recalled", "--lookback 1400 --handles-gaps results.load")
        last, middle, first = (node(FEEDERS[own] - it) for it in range(3))

        def pages(*boxes: Any) -> list[Path]:
            folders = (ROOT / "c" / it["data_dir"] / "live-history" for it in boxes)
            return [page for it in folders for page in it.glob(f"*_{old}_*")]

        def reason() -> str | None:
            let_island_judge(first["name"], "recalled", 3)
            self.assertIn(("recalled", own), at_alertmanager())
            found = listed(f"--node {first['name']}")
            (warning,) = (it for it in found["firing"] if it["schedule"] == "recalled")
            return str(warning["unknown"]) if warning["unknown"] else None

        eventually(lambda: ("recalled", own) in at_alertmanager())
        eventually(lambda: len(pages(first, middle, last)) == 3)
        time.sleep(2 * WINDOW_S)
        self.isolate(own)
        self.assertIsNone(reason())
        # As if the box that judges, and the one that hands pages out, had been down when that page came.
        for box in [first, last]:
            xorcast(f"cluster fault kill {box['name']}")
            pages(box)[0].unlink()
            xorcast(f"cluster fault restart {box['name']}")
        eventually(lambda: len(pages(first, middle, last)) == 3)
        for page in pages(middle, last, first):
            page.unlink()
        self.assertIn("could not read the present rows", reason() or "")

    def test_other_boxes_send_over_tls_for_a_leader_that_is_barred(self) -> None:
        make_certificates()
        gates = [Gate(it, node(leader())["name"]) for it in (9093, BROKER_PORT)]
        for gate, name, plain, secure in [
            (gates[0], "room --label site=1", ALERTMANAGER, "https://127.0.0.1:{}"),
            (
                gates[1],
                "scada",
                "mqtt://grid@127.0.0.1/site/1",
                "mqtts://grid@127.0.0.1:{}/site/1",
            ),
        ]:
            command = f"warning set-receiver --name {name} --url"
            xorcast(f"{command} {secure.format(gate.server_address[1])} --ca ca.crt")
            self.addCleanup(xorcast, f"{command} {plain}")
        loads[SOUTH] = OVER
        until_firing(SOUTH)
        time.sleep(2)
        loads[SOUTH] = FINE
        until_firing()
        self.assert_changes(SOUTH, True, False)
        self.assertTrue(all(it.refusals for it in gates))

    def test_bad_options_are_refused(self) -> None:
        new, receiver = (
            "schedule set --name new --sql",
            "warning set-receiver --name new --url",
        )
        for words, error in [
            (f"{new} overload.sql --alert fedder", 'no column "fedder"'),
            (f"{new} overload.sql --alert peak_kw", "--key peak_kw --count"),
            (f"{new} overload.sql --alert feeder --format parquet", "CSV"),
            (f"{new} overload.sql --alert feeder --max-missing 5", "is a share"),
            (f"{new} overload.sql --alert feeder --stale-after 5", "must be above"),
            (f"{new} overload.sql --alert feeder --when peak_kw", "BOOLEAN"),
            (f"{new} overload.sql --max-missing 0.1", "give --alert"),
            (f"{new} load.sql --alert feeder --key feeder --count n", "--when COLUMN"),
            (
                "schedule set --name load --sql load.sql --key kw --count n",
                'alert "overload"',
            ),
            (f"{new} overload.sql --forecasts", "needs --lookahead"),
            (f"{receiver} ftp://127.0.0.1", "a receiver is"),
            (f"{receiver} mqtts://127.0.0.1", "needs --ca"),
            (f"{receiver} mqtt://127.0.0.1/a/+", "no topic"),
            (f"{receiver} mqtt://127.0.0.1/site/1", "has that address"),
            (f"{receiver} {ALERTMANAGER} --label key=1", "none of"),
            ("warning remove-receiver --name new", "no receiver"),
        ]:
            done = run(words)
            self.assertEqual(done.returncode, 2, (words, done))
            self.assertIn(error, done.stderr)
        self.assertNotIn("grid", json.dumps(listed()["receivers"]))


if __name__ == "__main__":
    unittest.main()
