"""No warning is lost between islands, the log and receivers that misbehave. Usage: delivery_check.py PATH_TO_XORCAST"""

import re
import subprocess
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import receivers_check as grid
from control_room import (
    ALERTMANAGER,
    HTTP,
    ROOT,
    eventually,
    leader,
    listed,
    node,
    notices,
    start_receivers,
    stop,
    xorcast,
)
from receivers_check import (
    ALERTS,
    FEEDERS,
    FINE,
    NORTH,
    OVER,
    SHORT,
    SOUTH,
    WEST,
    loads,
    until_firing,
)

ROOM = f"warning set-receiver --name room --url {ALERTMANAGER} --label site=1"
setUpModule = grid.setUpModule


class Proxy(ThreadingHTTPServer):
    """Before Alertmanager. It admits only these boxes, and its clock is far ahead."""

    def __init__(self, admitted: list[str]) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.admitted = admitted
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Relay(BaseHTTPRequestHandler):
    server: Proxy

    def date_time_string(self, timestamp: float | None = None) -> str:
        return "01 Jan 262142 00:00:00 GMT"

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        owner = ["ss", "-Htnp", f"sport = :{self.client_address[1]}"]
        pids = re.findall(r"pid=(\d+)", subprocess.check_output(owner, text=True))
        commands = "".join(Path(f"/proc/{it}/cmdline").read_text() for it in pids)
        if not any(it in commands for it in self.server.admitted):
            self.send_error(403)
            return
        answer = HTTP.request(
            self.command,
            ALERTMANAGER + self.path,
            data=self.rfile.read(int(self.headers.get("Content-Length", 0))),
            headers={"Content-Type": "application/json"},
            timeout=10,
        )
        self.send_response(answer.status_code)
        self.end_headers()
        self.wfile.write(answer.content)

    do_POST = do_GET


def labels_there(name: str) -> list[str | None]:
    alerts = HTTP.get(f"{ALERTMANAGER}/api/v2/alerts", timeout=10).json()
    return [it["labels"].get(name) for it in alerts]


def is_held(key: str, flags: str = "") -> bool:
    """Each alert keeps its warning for lack of readings."""
    found = listed(flags)
    held = [it for it in found["firing"] if it["key"] == key and it["unknown"]]
    return len(held) == len(ALERTS) and found["island"] == bool(flags)


class Delivery(unittest.TestCase):
    def setUp(self) -> None:
        loads.update({feeder: FINE for feeder in FEEDERS})
        until_firing()

    def test_an_islands_warning_outlasts_its_boxes_and_reaches_the_log(self) -> None:
        own = WEST if leader() < 6 else NORTH
        segment = FEEDERS[own] // 3
        boxes = [node(3 * segment + it)["name"] for it in range(3)]
        stop("alertmanager", "broker")
        xorcast(f"cluster fault isolate {segment}")
        self.addCleanup(xorcast, f"cluster fault rejoin {segment}")
        grid.let_island_judge(boxes[2], ALERTS[0], 1)
        loads[own] = OVER
        eventually(lambda: len(listed(f"--node {boxes[2]}")["firing"]) == len(ALERTS))
        loads[own] = SHORT
        eventually(lambda: is_held(own, f"--node {boxes[2]}"))
        # No result that a box judges from now on has the overload.
        grid.let_island_judge(boxes[2], ALERTS[0], 2)
        xorcast("cluster fault kill", *boxes)
        xorcast("cluster fault restart", *boxes[1:])
        eventually(lambda: is_held(own, f"--node {boxes[2]}"))
        xorcast("cluster fault restart", boxes[0])
        xorcast(f"cluster fault rejoin {segment}")
        eventually(lambda: is_held(own))
        start_receivers()
        until_firing(own)
        eventually(lambda: not list(ROOT.glob("c/data/*/live/warnings")))

    def test_a_receiver_that_changes_is_closed_out_and_gets_what_is_held(self) -> None:
        loads[SOUTH] = OVER
        until_firing(SOUTH)
        loads[SOUTH] = SHORT
        eventually(lambda: is_held(SOUTH))
        self.addCleanup(xorcast, ROOM)

        def has_only(team: str | None) -> bool:
            teams = labels_there("team")
            self.assertGreaterEqual(len(teams), len(ALERTS))
            return teams == [team] * len(ALERTS)

        xorcast(f"{ROOM} --label team=night")
        eventually(lambda: has_only("night"))
        xorcast(ROOM)
        eventually(lambda: has_only(None))
        xorcast("warning remove-receiver --name room")
        eventually(lambda: not labels_there("team"))

    def test_a_proxy_with_a_wild_clock_that_admits_one_box_delays_no_word_for_good(
        self,
    ) -> None:
        loads[NORTH] = OVER
        until_firing(NORTH)
        notices.clear()
        proxy = Proxy([node(8 if leader() < 6 else 2)["name"]])
        self.addCleanup(xorcast, ROOM)
        xorcast(ROOM.replace("9093", str(proxy.server_port)))
        loads[SOUTH] = OVER
        until_firing(NORTH, SOUTH)
        grid.let_windows_pass(1)
        # It is the same Alertmanager, so nothing has ended there.
        self.assertEqual({it["status"] for it in notices}, {"firing"})
        loads.update({NORTH: FINE, SOUTH: FINE})
        until_firing()


if __name__ == "__main__":
    unittest.main()
