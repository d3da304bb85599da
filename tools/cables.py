#!/usr/bin/env python3
"""Checks a grid on real UDP against an interface made anew, poor switches, a lossy cable and a narrow tunnel.

Needs root, iproute2 and nftables. It prints one line for each, and exits with 1 if any fails.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from multicast_bench import WINDOW, Grid
from namespaces import Segments

WAIT_S_MAX = 40
ROWS = 20_000


def eventually(holds: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + WAIT_S_MAX
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def drop(segments: Segments, place: int | str, hook: str, which: str, protocol: str = "udp") -> None:
    segments.run(place, "nft add table ip cable")
    segments.run(place, f"nft add chain ip cable {hook} {{ type filter hook {hook} priority 0 ; }}")
    segments.run(place, f"nft add rule ip cable {hook} meta l4proto {protocol} {which} drop")


def rejoins_multicast(grid: Grid) -> bool:
    grid.segments.run(1, "ip link del eth0")
    time.sleep(3)
    grid.segments.plug(1)
    # Long enough for the others to notice a box that multicast does not reach.
    time.sleep(5)
    return eventually(lambda: "ok    multicast" in grid.xorcast("doctor", check=False))


def reminds_a_switch(grid: Grid) -> bool:
    """The switch starts to snoop with no members, as after a restart, and its queries reach no box."""
    segments = grid.segments
    for box in range(segments.boxes_each):
        drop(segments, box, "input", "", "igmp")
        segments.run("fabric", f"bridge link set dev port{box} mcast_flood off")
    segments.run("fabric", "ip link set seg0 type bridge mcast_query_response_interval 100")
    segments.run("fabric", "ip link set seg0 type bridge mcast_snooping 1 mcast_querier 1")
    is_mended = eventually(
        lambda: segments.run("fabric", "bridge mdb show dev seg0").count(b"grp 239.") == segments.boxes_each
        and "ok    multicast" in grid.xorcast("doctor", check=False)
    )
    segments.run("fabric", "ip link set seg0 type bridge mcast_snooping 0")
    for box in range(segments.boxes_each):
        segments.run(box, "nft delete table ip cable")
        segments.run("fabric", f"bridge link set dev port{box} mcast_flood on")
    return is_mended


def avoids_storm_control(grid: Grid) -> bool:
    schema, rows = grid.work / "storm.sql", grid.work / "storm.csv"
    schema.write_text("CREATE TABLE storm (kw BIGINT)")
    rows.write_text("kw\n" + "".join(f"{pow(3, i, 2**61 - 1)}\n" for i in range(25 * ROWS)))
    grid.xorcast("table", "create", "--schema", schema)
    grid.segments.run("fabric", "nft add table bridge switch")
    grid.segments.run("fabric", "nft add chain bridge switch ports { type filter hook prerouting priority 0 ; }")
    rule = "iifname port1 ip daddr 224.0.0.0/4 meta l4proto udp limit rate over 200 kbytes/second drop"
    grid.segments.run("fabric", f"nft add rule bridge switch ports {rule}")
    grid.xorcast("ingest", "--node", "n001", "--table", "storm", "--window", WINDOW, rows)
    is_named = eventually(lambda: "a switch limits it on segment 0" in grid.xorcast("doctor", check=False))
    grid.segments.run("fabric", "nft delete table bridge switch")
    return is_named and eventually(lambda: "ok    multicast" in grid.xorcast("doctor", check=False))


def names_a_lossy_box(grid: Grid) -> bool:
    for hook in ["input", "output"]:
        drop(grid.segments, 2, hook, "numgen random mod 100 < 30")
    is_named = eventually(
        lambda: "losing packets: n002\n" in grid.xorcast("status", check=False)
        and "MEND  packets: n002:" in grid.xorcast("doctor", check=False)
    )
    grid.segments.run(2, "nft delete table ip cable")
    return is_named


def passes_a_tunnel(grid: Grid) -> bool:
    schema, rows, sql, output = (grid.work / name for name in ["schema.sql", "rows.csv", "job.sql", "output.csv"])
    schema.write_text("CREATE TABLE t (id BIGINT, kw BIGINT)")
    text = "id,kw\n" + "".join(f"{i},{pow(i, 7, 1_000_000_007)}\n" for i in range(ROWS))
    rows.write_text(text)
    sql.write_text("SELECT id, kw FROM t ORDER BY id")
    grid.xorcast("table", "create", "--schema", schema)
    # A wire carries single frames. A veth would hand the router a whole batch as one long packet.
    for box in grid.segments.boxes():
        grid.segments.run(box, "ip link set eth0 gso_max_segs 1")
    drop(grid.segments, "fabric", "forward", "ip saddr 10.200.0.0/24 ip daddr 10.200.1.0/24 ip length > 1400")
    drop(grid.segments, "fabric", "forward", "ip saddr 10.200.1.0/24 ip daddr 10.200.0.0/24 ip length > 1400")
    grid.xorcast("ingest", "--node", "n000", "--table", "t", "--window", WINDOW, rows)
    job = ["--job-id", "j", "--window", WINDOW, "--timeout", str(WAIT_S_MAX)]
    grid.xorcast("submit", *job, "--sql", sql, "--output", output, check=False)
    is_right = output.exists() and output.read_text() == text
    return is_right and eventually(lambda: "packets over 1400 bytes" in grid.xorcast("doctor", check=False))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args, segments = parser.parse_args(), Segments("cables", 2, 4)
    with ExitStack() as cleanup:
        if not args.inside:
            segments.make(cleanup)
            # Only the router's namespace can reach the boxes, so the client runs there.
            sys.exit(subprocess.call([*segments.inside("fabric", ""), sys.executable, *sys.argv, "--inside"]))
        grid = Grid(args.program.resolve(), segments, Path(cleanup.enter_context(tempfile.TemporaryDirectory())))
        grid.start(200, 2, cleanup)
        verdicts = []
        for check in [rejoins_multicast, reminds_a_switch, avoids_storm_control, names_a_lossy_box, passes_a_tunnel]:
            began = time.monotonic()
            verdicts.append(check(grid))
            seconds = round(time.monotonic() - began, 1)
            print(json.dumps({"check": check.__name__, "holds": verdicts[-1], "seconds": seconds}), flush=True)
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
