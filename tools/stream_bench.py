#!/usr/bin/env python3
"""Feeds one window of the main job to a local grid by one route, in real time, and says what that cost.

    stream_bench.py XORCAST --route spool|box|grid [--format csv|json|lines] [--period 60 --every 5 --meters 17000 --mbps 20]

Run it once for each route with the same options, and compare. The spool gets a file a minute. Needs numpy, pandas and pyarrow.
"""

import argparse
import hashlib
import http.client
import io
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv

JOB = Path(__file__).resolve().parent.parent / "examples/feeder_load.sql"
HEADER = b"ts,meter_id,feeder_id,rev,kw,kvar,volts\n"
COLUMNS = (
    "ts TIMESTAMP, meter_id VARCHAR, feeder_id VARCHAR, rev INTEGER, kw DECIMAL(9, 3), kvar DECIMAL(9, 3), "
    "volts DECIMAL(6, 1), PRIMARY KEY (feeder_id, meter_id, ts)"
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=Path)
    parser.add_argument("--route", choices=["spool", "box", "grid"], required=True)
    parser.add_argument("--format", choices=["csv", "json", "lines"], default="csv")
    parser.add_argument("--segments", type=int, default=1)
    parser.add_argument("--boxes", type=int, default=25, help="on each segment")
    parser.add_argument("--mbps", type=float, default=200)
    parser.add_argument("--meters", type=int, default=5600, help="on each box")
    parser.add_argument(
        "--period", type=int, default=1, help="seconds between a meter's readings"
    )
    parser.add_argument("--every", type=int, default=1, help="seconds between writes")
    parser.add_argument("--minutes", type=int, default=2, help="the window's length")
    parser.add_argument(
        "--lead",
        type=int,
        default=60,
        help="seconds for making the rows and starting the grid",
    )
    return parser.parse_args()


ARGS = parse_arguments()
WINDOW_S = 60 * ARGS.minutes
START = -(-(int(time.time()) + ARGS.lead) // WINDOW_S) * WINDOW_S
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)


def xorcast(words: str) -> str:
    command = [str(ARGS.program.resolve()), *words.split(), "--cluster", "c"]
    return subprocess.run(
        command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def iso(unix_s: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))


def encode(rows: pa.Table) -> bytes:
    if ARGS.route == "spool" or ARGS.format == "csv":
        out = io.BytesIO()
        pyarrow.csv.write_csv(
            rows,
            out,
            pyarrow.csv.WriteOptions(include_header=False, quoting_style="none"),
        )
        return out.getvalue()
    if ARGS.format == "json":
        return str(rows.to_pandas().to_json(orient="records", lines=True)).encode()
    frame = rows.to_pandas()
    frame["ts"] = pd.to_datetime(frame["ts"]).dt.as_unit("s").astype("int64")
    line = (
        "readings,meter_id={1},feeder_id={2} rev={3}i,kw={4},kvar={5},volts={6} {0}\n"
    )
    return "".join(line.format(*row) for row in frame.itertuples(index=False)).encode()


def make_writes(box: int) -> tuple[list[bytes], int, int]:
    """The last is past the close. Also gives the window's rows, and their watts."""
    rng = np.random.default_rng(box)
    numbers = rng.choice(10**6, ARGS.meters, replace=False)
    meters = pa.array([f"M{it:06}{box:03}" for it in numbers])
    feeders = pa.array(
        [f"F{box // ARGS.boxes:02}{it % (6 * ARGS.boxes):03}" for it in numbers]
    )
    watts, tenths = (
        rng.gamma(2, 400, ARGS.meters).astype(int),
        rng.integers(2300, 2450, ARGS.meters),
    )
    writes, rows, total = [], 0, 0
    for end in range(0, WINDOW_S + 1, ARGS.every):
        parts = []
        for second in range(max(0, end - ARGS.every + 1), end + 1):
            due = np.flatnonzero(numbers % ARGS.period == second % ARGS.period)
            watts[due] = np.abs(
                watts[due] + rng.integers(-20, 21, len(due)) * int(ARGS.period**0.5)
            )
            tenths[due] += rng.integers(-1, 2, len(due))
            values = [
                np.zeros(len(due), int),
                watts[due] / 1000,
                watts[due] // 9 / 1000,
                tenths[due] / 10,
            ]
            columns = [
                pa.repeat(iso(START + second), len(due)),
                meters.take(due),
                feeders.take(due),
                *values,
            ]
            if second < WINDOW_S:
                rows, total = rows + len(due), total + int(watts[due].sum())
            parts.append(encode(pa.table(columns, HEADER.decode().strip().split(","))))
        # A collector's file ends with its minute.
        writes.append(parts if ARGS.route == "spool" else [b"".join(parts)])
    flat = [part for parts in writes for part in parts]
    return (
        [b"".join(flat[it : it + 60]) for it in range(0, WINDOW_S, 60)]
        if ARGS.route == "spool"
        else flat,
        rows,
        total,
    )


def wait_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def request(node: Any, role: str, path: str, body: bytes | None = None) -> bytes:
    token = (ROOT / f"c/{role}.token").read_text().strip()
    headers = {
        "Authorization": f"Bearer {token}",
        "Content-Type": f"application/x-nd{ARGS.format}",
    }
    connection = http.client.HTTPConnection(
        node["api"].removeprefix("http://"), timeout=120
    )
    connection.request("GET" if body is None else "POST", path, body, headers)
    answer = connection.getresponse()
    text = answer.read()
    if answer.status in (409, 503):
        return request(node, role, path, body)
    assert answer.status < 300, text
    return text


def feed(node: Any, writes: list[bytes]) -> list[float]:
    """Gives the seconds that each answer took."""
    if ARGS.route == "spool":
        folder, receipt = Path(node["spool_dir"]) / "readings", ""
        for minute, rows in enumerate(writes):
            (folder / ".draft").write_bytes(HEADER + rows)
            receipt += f"{hashlib.sha256(HEADER + rows).hexdigest()}  {minute}.csv\n"
            wait_until(START + 60 * minute + 60)
            (folder / ".draft").rename(folder / f"{minute}.csv")
        (folder / ".draft").write_text(receipt)
        (folder / ".draft").rename(folder / f"{iso(START)}.receipt")
        return []
    path = f"/v1/write?table=readings&source={node['name']}&ack={ARGS.route}"
    if ARGS.format == "lines":
        path = f"/api/v2/write?precision=s&bucket={node['name']}&ack={ARGS.route}"
    waits = []
    for index, rows in enumerate(writes):
        wait_until(START + index * ARGS.every)
        began = time.time()
        request(node, "write", path, (HEADER if ARGS.format == "csv" else b"") + rows)
        waits.append(time.time() - began)
    # The first tells the log of the source.
    return waits[1:]


def used(nodes: list[Any]) -> tuple[float, float]:
    """Megabytes of air, and CPU seconds."""
    lines = [
        line
        for node in nodes
        for line in request(node, "read", "/metrics").decode().splitlines()
    ]
    sent = sum(
        float(line.split()[-1])
        for line in lines
        if line.startswith("xorcast_sent_bytes_total")
    )
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sent / 1e6, sum(int(it[13]) + int(it[14]) for it in fields) / os.sysconf(
        "SC_CLK_TCK"
    )


def measure() -> dict[str, Any]:
    nodes = json.loads((ROOT / "c/cluster.json").read_text())["nodes"]
    options = f"window_seconds = {WINDOW_S}, version_column = 'rev', lateness_seconds = 0, silence_seconds = 90"
    (ROOT / "table.sql").write_text(
        f"CREATE TABLE readings ({COLUMNS}) WITH ({options})"
    )
    xorcast("table create --schema table.sql")
    xorcast(f"schedule set --name load --sql {JOB} --from {iso(START)}")
    for node in nodes if ARGS.route == "spool" else []:
        (Path(node["spool_dir"]) / "readings").mkdir()
    made = [make_writes(box) for box in range(len(nodes))]
    assert time.time() < START - 2, "the rows were not ready in time: raise --lead"
    wait_until(START - 1)
    before = used(nodes)
    with ThreadPoolExecutor(len(nodes)) as pool:
        fed = pool.map(feed, nodes, [it[0] for it in made])
        wait_until(START + WINDOW_S)
        output = request(
            nodes[0],
            "read",
            f"/v1/result/output?schedule=load&window={iso(START)}&wait_ms=60000",
        )
        seconds, waits = (
            time.time() - START - WINDOW_S,
            [wait for own in fed for wait in own],
        )
    after, result = used(nodes), pd.read_csv(io.BytesIO(output))
    rows, watts = sum(it[1] for it in made), sum(it[2] for it in made)
    assert (result["readings"].sum(), round(result["kw_sum"].sum() * 1000)) == (
        rows,
        watts,
    ), "the result is wrong"
    stored = json.loads(request(nodes[0], "read", "/v1/windows?table=readings"))[-1][
        "input"
    ]
    figures = {
        "final_result_s": seconds,
        "air_mb": after[0] - before[0],
        "cpu_s": after[1] - before[1],
        "stored_bytes_a_row": stored["bytes"] / rows,
        "files": stored["files"],
        "rows": rows,
    }
    figures |= {
        f"answer_s_p{it}": float(np.percentile(waits, it)) for it in (50, 99) if waits
    }
    return {"route": ARGS.route, "format": ARGS.format} | {
        name: round(it, 3) for name, it in figures.items()
    }


if __name__ == "__main__":
    xorcast(
        f"cluster up --segments {ARGS.segments} --nodes-per-segment {ARGS.boxes} --mbps {ARGS.mbps}"
    )
    try:
        print(json.dumps(measure()))
    finally:
        xorcast("cluster down")
