#!/usr/bin/env python3
"""Runs examples/forecaster.py against a stand-in box whose first download is cut short, and which knows no shares."""

import json
import runpy
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

OUTPUT = b"feeder_id,minute,feeder_peak_kw\nF1,2027-01-05T10:00:00Z,1\nF2,2027-01-05T10:00:00Z,2\n"
RESULT = {"job_id": "load@1", "provisional": False, "output_bytes": len(OUTPUT), "keys": []}
DOWNLOADS = [OUTPUT[: OUTPUT.index(b"F2")], OUTPUT]


class Box(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        # With no length, every version of requests takes the cut body for a whole one.
        self.end_headers()
        self.wfile.write(json.dumps(RESULT).encode() if self.path.startswith("/v1/result") else DOWNLOADS.pop(0))


def main() -> None:
    server = HTTPServer(("127.0.0.1", 0), Box)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    forecaster = runpy.run_path(str(Path(__file__).parents[2] / "examples/forecaster.py"))
    load = forecaster["newest_load"](f"http://127.0.0.1:{server.server_port}", "token")
    assert list(load["feeder_id"]) == ["F1", "F2"], load
    assert load["missing_share"].isna().all(), load


if __name__ == "__main__":
    main()
