#!/usr/bin/env python3
"""Times a backfill, and queries of a year of results, on a local grid of 2 x 8 boxes. DuckDB runs beside it, and checks every answer.

The first run fills DIR, and later runs only ask again. Needs duckdb, psycopg, psql, and 10 GB in DIR.
"""

import argparse
import csv
import datetime as dt
import hashlib
import http.client
import json
import random
import re
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import psycopg

PARSER = argparse.ArgumentParser(description=__doc__)
PARSER.add_argument("program", type=Path)
PARSER.add_argument("dir", type=Path)
PARSER.add_argument("--days", type=int, default=365, help="of results")
PARSER.add_argument("--backfill-days", type=int, default=120)
PARSER.add_argument(
    "--seconds", type=int, default=30, help="for which many clients ask"
)
PARSER.add_argument("--seed", type=int, default=1)
PARSER.add_argument("--only", nargs="+", choices=["backfill", "feeder", "clients"])
PARSER.add_argument("--stay-up", action="store_true", help="leave the grid running")
ARGS = PARSER.parse_args()
PROGRAM, ROOT = ARGS.program.resolve(), Path(ARGS.dir).resolve()
CLUSTER = ROOT / "cluster"
BOXES, FEEDERS, REPEATS, CLIENTS, TICK_S, FILE_DAYS = 16, 2400, 15, 50, 5, 2
WINDOW, DAY = dt.timedelta(minutes=15), dt.timedelta(days=1)
ROOT.mkdir(exist_ok=True)
if not (ROOT / "end").exists():
    (ROOT / "end").write_text(f"{dt.datetime.now(dt.UTC):%Y-%m-%d}")
END = dt.datetime.fromisoformat((ROOT / "end").read_text())
COLUMNS = "ts TIMESTAMP NOT NULL, meter_id VARCHAR NOT NULL, feeder_id VARCHAR NOT NULL, kw DECIMAL(9, 3)"
LOAD = "SELECT feeder_id, count(*) AS readings, sum(kw) AS kw_sum, max(kw) AS kw_max FROM {} GROUP BY 1"
Rows = list[list[str]]
Db = duckdb.DuckDBPyConnection


def xorcast(*words: str | Path) -> str:
    return subprocess.check_output([PROGRAM, *words, "--cluster", CLUSTER], text=True)


def written(name: str, text: str) -> Path:
    (ROOT / name).write_text(text)
    return ROOT / name


def name_of(window: dt.datetime) -> str:
    return f"{window:%Y-%m-%dT%H:%M:%SZ}"


def as_text(rows: Iterable[Iterable[object]]) -> Rows:
    return [[str(cell) for cell in row] for row in rows]


def of_csv(text: str) -> Rows:
    return list(csv.reader(text.splitlines()))[1:]


def box(index: int) -> Any:
    return json.loads((CLUSTER / "cluster.json").read_text())["nodes"][index % BOXES]


def token() -> str:
    return (CLUSTER / "admin.token").read_text().strip()


def postgres_url(index: int) -> str:
    return f"postgresql://me:{token()}@{box(index)['postgres']}/xorcast"


class Http:
    def __init__(self, index: int) -> None:
        self.connection = http.client.HTTPConnection(
            box(index)["api"].removeprefix("http://"), timeout=600
        )
        self.headers = {
            "Authorization": f"Bearer {token()}",
            "Content-Type": "application/json",
        }

    def ask(self, path: str, body: object = None) -> str:
        self.connection.request(
            "POST" if body else "GET",
            path,
            json.dumps(body) if body else None,
            self.headers,
        )
        answer = self.connection.getresponse()
        text = answer.read().decode()
        assert answer.status == 200, text
        return text


def drop(spool: Path, name: str, content: bytes) -> None:
    (spool / ".draft").write_bytes(content)
    (spool / ".draft").rename(spool / name)


def receipt_for(name: str, content: bytes) -> bytes:
    return f"{hashlib.sha256(content).hexdigest()}  {name}\n".encode()


def deliver(db: Db, table: str, days: int) -> None:
    def load(first: int) -> None:
        start, file = END - (days - first) * DAY, ROOT / f"{first}.parquet"
        rows = (
            f"FROM {table} WHERE ts >= '{start}' AND ts < '{start + FILE_DAYS * DAY}'"
        )
        db.cursor().execute(f"COPY ({rows}) TO '{file}'")
        xorcast("load", "--table", table, file)
        file.unlink()

    with ThreadPoolExecutor(BOXES) as threads:
        list(threads.map(load, range(0, days, FILE_DAYS)))


def windows_of(days: int) -> list[dt.datetime]:
    return [END - days * DAY + index * WINDOW for index in range(days * 96)]


def load_readings(db: Db, table: str, days: int, meters: int, feeders: int) -> None:
    """Each meter has a size, a daily curve and noise, and reports once a window."""
    db.execute(f"""
        CREATE TABLE {table} AS SELECT TIMESTAMP '{END - days * DAY}' + to_minutes(15 * step) AS ts,
          printf('M%06d', meter) AS meter_id, printf('F%04d', meter % {feeders}) AS feeder_id,
          ((200 + hash(meter, {ARGS.seed}) % 3000) * (1.5 + sin(step * pi() / 48))
           + hash(meter, step, {ARGS.seed}) % 100000 / 1000)::DECIMAL(9, 3) AS kw
        FROM range({days * 96}) s(step), range({meters}) m(meter) ORDER BY 1""")
    xorcast(
        "table",
        "create",
        "--schema",
        written("table.sql", f"CREATE TABLE {table} ({COLUMNS})"),
    )
    began = time.monotonic()
    deliver(db, table, days)
    print(
        f"Loaded {days} days of {meters} meters in {time.monotonic() - began:.0f} s",
        flush=True,
    )


def backfill(name: str, sql: str, windows: list[dt.datetime], *more: str) -> float:
    """The seconds until the feed has had a result of each window."""
    began, api, cursor, owed = (
        time.monotonic(),
        Http(1),
        "",
        {f"{it:%Y-%m-%dT%H:%MZ}" for it in windows},
    )
    xorcast(
        "schedule",
        "set",
        "--name",
        name,
        "--sql",
        written("job.sql", sql),
        "--from",
        name_of(windows[0]),
        *more,
    )
    while owed:
        page = json.loads(api.ask(f"/v1/changes?schedule={name}&wait_ms=20000{cursor}"))
        owed -= {it["window"] for it in page["changes"] if not it["provisional"]}
        cursor = f"&cursor={page['cursor']}"
    return time.monotonic() - began


def schedule_load(db: Db, name: str, table: str, days: int) -> None:
    seconds = backfill(
        name,
        LOAD.format(table),
        windows_of(days),
        "--key",
        "feeder_id",
        "--count",
        "readings",
    )
    began = time.monotonic()
    db.execute(f"""CREATE TABLE results.{name} AS SELECT feeder_id, count(*) AS readings, sum(kw) AS kw_sum, max(kw) AS kw_max,
        time_bucket(INTERVAL 15 MINUTE, ts) AS window_start FROM {table} GROUP BY ALL""")
    duckdb_s = time.monotonic() - began
    db.execute(
        f"CREATE OR REPLACE TABLE results.{name} AS FROM results.{name} ORDER BY window_start, feeder_id"
    )
    rows = db.execute(f"SELECT count(*) FROM {table}").fetchall()[0][0]
    print(
        f"Backfill of {days} days of {rows:,} rows: {seconds:.1f} s. DuckDB: {duckdb_s:.2f} s",
        flush=True,
    )


def measure_backfill(db: Db) -> None:
    name, days = f"fill{int(time.time())}", ARGS.backfill_days
    if not has(db, "meters"):
        load_readings(db, "meters", days, 1000, 50)
    schedule_load(db, name, "meters", days)
    sql = f"""SELECT feeder_id, readings, kw_sum, kw_max, epoch(window_start)::BIGINT AS t FROM results.{name}
        WHERE window_start < '{END}' ORDER BY t, feeder_id"""
    assert of_csv(xorcast("sql", sql)) == as_text(db.execute(sql).fetchall())
    xorcast("schedule", "remove", "--name", name)


def has(db: Db, table: str) -> bool:
    return bool(
        db.execute(
            "FROM information_schema.tables WHERE table_name = ?", [table]
        ).fetchall()
    )


def need_year(db: Db) -> None:
    if not has(db, "readings"):
        load_readings(db, "readings", ARGS.days, FEEDERS, FEEDERS)
    if not has(db, "load"):
        schedule_load(db, "load", "readings", ARGS.days)


def feeder_query(draw: random.Random, days: int) -> str:
    start = END - draw.randint(days, ARGS.days) * DAY
    return f"""SELECT epoch(window_start)::BIGINT AS t, kw_sum FROM results.load WHERE feeder_id = 'F{draw.randrange(FEEDERS):04}'
        AND window_start >= '{start}' AND window_start < '{start + days * DAY}' ORDER BY t"""


def timed(
    ask: Callable[[str], Any], read: Callable[[Any], Rows], queries: list[str]
) -> list[tuple[float, Rows]]:
    def one(sql: str) -> tuple[float, Rows]:
        began = time.monotonic()
        answer = ask(sql)
        return 1000 * (time.monotonic() - began), read(answer)

    return [one(sql) for sql in queries]


def by_psql(queries: list[str]) -> list[tuple[float, Rows]]:
    script = "\\timing on\n" + "".join(
        f"{sql} \\g {ROOT}/answer{index}.csv\n" for index, sql in enumerate(queries)
    )
    words = ["psql", "-X", "--csv", "-v", "ON_ERROR_STOP=1", postgres_url(BOXES - 3)]
    times_ms = re.findall(
        r"Time: ([\d.]+) ms", subprocess.check_output(words, input=script, text=True)
    )
    return [
        (float(ms), of_csv((ROOT / f"answer{index}.csv").read_text()))
        for index, ms in enumerate(times_ms)
    ]


def measure_feeder(db: Db) -> None:
    """Each query names another feeder and time. The first of each client finds its box's caches as they are."""
    need_year(db)
    draw = random.Random(ARGS.seed)
    for days in sorted({min(14, ARGS.days), ARGS.days}):
        api, figures = Http(BOXES - 4), []
        clients: dict[str, Callable[[list[str]], list[tuple[float, Rows]]]] = {
            "psql": by_psql,
            "HTTP": lambda all, api=api: timed(
                lambda sql: api.ask("/v1/sql", {"sql": sql}), of_csv, all
            ),  # type: ignore[misc]
            "command": lambda all: timed(lambda sql: xorcast("sql", sql), of_csv, all),
            "DuckDB": lambda all: timed(
                lambda sql: db.execute(sql).fetchall(), as_text, all
            ),
        }
        for client, ask in clients.items():
            queries = [feeder_query(draw, days) for _ in range(REPEATS)]
            answers = ask(queries)
            for query, (_, rows) in zip(queries, answers, strict=True):
                assert len(rows) == days * 96 and rows == as_text(
                    db.execute(query).fetchall()
                ), f"{client}: {query}"
            times_ms = [ms for ms, _ in answers]
            figures.append(
                f"{client} {statistics.median(times_ms):.0f} (worst {max(times_ms):.0f})"
            )
        print(f"One feeder's {days} days, in ms:", ", ".join(figures), flush=True)


def keep_asking(index: int, start: float) -> list[tuple[str, float, int]]:
    """Each query, with its milliseconds and a digest of its answer."""
    draw, answers = random.Random(ARGS.seed * 1000 + index), []
    with psycopg.connect(postgres_url(index), autocommit=True) as connection:
        time.sleep(max(0, start - time.time()))
        while time.time() < start + ARGS.seconds:
            sql = feeder_query(draw, 1)
            [(ms, rows)] = timed(
                lambda sql: connection.execute(sql).fetchall(), as_text, [sql]
            )
            answers.append((sql, ms, hash(str(rows))))
    return answers


def tick(name: str, seconds: int) -> list[float]:
    """Feeds a schedule of short windows. Gives the seconds from each close to its result."""
    spool, delays_s = CLUSTER / f"spool/n000/{name}", []
    spool.mkdir(exist_ok=True)
    first = (int(time.time()) // TICK_S + 1) * TICK_S
    for start in range(first, first + seconds - TICK_S, TICK_S):
        window = name_of(dt.datetime.fromtimestamp(start, dt.UTC))
        text = "ts,meter_id,feeder_id,kw\n" + "".join(
            f"{window},M{it},F{it % 100},1\n" for it in range(10_000)
        )
        drop(spool, f"{start}.csv", text.encode())
        time.sleep(max(0, start + TICK_S - time.time()))
        drop(spool, f"{window}.receipt", receipt_for(f"{start}.csv", text.encode()))
        xorcast(
            "schedule",
            "result",
            "--name",
            name,
            "--window",
            window,
            "--wait",
            "60",
            "--output",
            ROOT / "tick.csv",
        )
        assert [row[1] for row in of_csv((ROOT / "tick.csv").read_text())] == [
            "100"
        ] * 100
        delays_s.append(time.time() - start - TICK_S)
    return delays_s


def measure_clients(db: Db) -> None:
    need_year(db)
    name = f"tick{int(time.time())}"
    xorcast(
        "table",
        "create",
        "--schema",
        written(
            "table.sql",
            f"CREATE TABLE {name} ({COLUMNS}) WITH (window_seconds = {TICK_S})",
        ),
    )
    xorcast(
        "schedule",
        "set",
        "--name",
        name,
        "--sql",
        written("job.sql", LOAD.format(name)),
        "--grace",
        "1",
    )
    idle_s = tick(name, ARGS.seconds)[1:]
    with ProcessPoolExecutor(CLIENTS) as pool:
        start = time.time() + 3
        clients = [pool.submit(keep_asking, index, start) for index in range(CLIENTS)]
        time.sleep(max(0, start - time.time()))
        busy_s = tick(name, ARGS.seconds)
        answers = [answer for client in clients for answer in client.result()]
    xorcast("schedule", "remove", "--name", name)
    xorcast("table", "drop", "--table", name)
    began = time.monotonic()
    assert all(
        hash(str(as_text(db.execute(sql).fetchall()))) == digest
        for sql, _, digest in answers
    )
    duckdb_rate, times_ms = (
        len(answers) / (time.monotonic() - began),
        sorted(ms for _, ms, _ in answers),
    )
    print(
        f"{CLIENTS} clients ask for feeders' days: {len(answers) / ARGS.seconds:.0f} answers a second, median",
        f"{statistics.median(times_ms):.0f} ms, slowest 1% {times_ms[len(times_ms) * 99 // 100]:.0f} ms.",
        f"DuckDB, one client: {duckdb_rate:.0f} a second.\nA schedule's result after its close: median {statistics.median(busy_s):.2f} s,",
        f"worst {max(busy_s):.2f}. Without the clients: {statistics.median(idle_s):.2f} and {max(idle_s):.2f}",
        flush=True,
    )


def main() -> None:
    xorcast("cluster", "up", "--segments", "2", "--nodes-per-segment", "8")
    try:
        with duckdb.connect(ROOT / "twin.duckdb") as db:
            db.execute(
                "SET enable_progress_bar = false; CREATE SCHEMA IF NOT EXISTS results"
            )
            measures = {
                "backfill": measure_backfill,
                "feeder": measure_feeder,
                "clients": measure_clients,
            }
            for name in ARGS.only or measures:
                measures[name](db)
    finally:
        if not ARGS.stay_up:
            xorcast("cluster", "down")


if __name__ == "__main__":
    main()
