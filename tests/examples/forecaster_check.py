#!/usr/bin/env python3
"""Runs examples/forecaster.py against a stand-in box that knows no shares.

Its first answer is cut short, its next result holds a withdrawn file, and its first download is cut short.
Then it loses the log, and at first has no live results.
"""

import json
import runpy
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

OUTPUT = b"feeder_id,minute,feeder_peak_kw\nF1,2027-01-05T10:00:00Z,1\nN/A,2027-01-05T10:00:00Z,2\n"
RESULT = {"job_id": "load@1", "provisional": False, "withdrawn_input": False, "output_bytes": len(OUTPUT), "keys": []}
ANSWERS = [b'{"job', json.dumps({**RESULT, "job_id": "wrong", "withdrawn_input": True}).encode()]
LIVE = b"feeder_id,minute,feeder_peak_kw,missing_share\nF1,2027-01-05T10:00:00Z,1,0.1\nF2,,,1\n"
STATUS: dict[str, int | None] = {"adrift_s": None}
LIVE_STATUSES = [404, 200]
DOWNLOADS = [OUTPUT[: OUTPUT.index(b"N/A")], OUTPUT]


class Box(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(LIVE_STATUSES.pop(0) if self.path.startswith("/v1/live") else 200)
        if self.path.startswith("/v1/live"):
            self.send_header("Content-Length", str(len(LIVE)))
            self.send_header("Xorcast-Live-Id", "live-1")
        # With no length, every version of requests takes the cut body for a whole one.
        self.end_headers()
        if self.path.startswith("/v1/status"):
            self.wfile.write(json.dumps(STATUS).encode())
        elif self.path.startswith("/v1/live"):
            self.wfile.write(LIVE)
        elif not self.path.startswith("/v1/result"):
            self.wfile.write(DOWNLOADS.pop(0))
        else:
            self.wfile.write(json.dumps(RESULT).encode() if "after=wrong" in self.path else ANSWERS.pop(0))


def main() -> None:
    server = HTTPServer(("127.0.0.1", 0), Box)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    forecaster = runpy.run_path(str(Path(__file__).parents[2] / "examples/forecaster.py"))
    load = forecaster["newest_load"](f"http://127.0.0.1:{server.server_port}", "token")
    assert list(load["feeder_id"]) == ["F1", "N/A"], load
    assert load.attrs == {"job_id": "load@1", "provisional": False}, load.attrs
    assert load["missing_share"].isna().all(), load

    STATUS["adrift_s"] = 5
    load = forecaster["newest_load"](f"http://127.0.0.1:{server.server_port}", "token", after="load@1")
    assert dict(zip(load["feeder_id"], load["missing_share"], strict=True)) == {"F1": 0.1, "F2": 1}, load
    assert load.attrs == {"job_id": "load@1", "provisional": True, "live_id": "live-1"}, load.attrs
    forecaster["show"](load)

    # A box that stops in the middle of a handshake is asked again.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=forecaster["newest_load"], args=(url, "token"), daemon=True).start()
        listener.settimeout(30)
        for _ in range(2):
            with listener.accept()[0] as connection:
                connection.recv(1 << 16)


if __name__ == "__main__":
    main()
