"""The real Alertmanager and Mosquitto beside a local cluster, on a network of their own. It takes the program's path from the arguments."""

import datetime as dt
import getpass
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import requests

# The ports below are then free, and nothing leaves this machine.
if not os.environ.get("HAS_OWN_NETWORK"):
    SCRIPT = 'ip link set lo up && HAS_OWN_NETWORK=1 exec "$@"'
    os.execvp(
        "unshare",
        ["unshare", "--net", "sh", "-c", SCRIPT, "-", sys.executable, *sys.argv],
    )

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
ALERTMANAGER, WEBHOOK_PORT, BROKER_PORT = "http://127.0.0.1:9093", 9094, 1883
PASSWORD = "p@ss/w%rd"
HTTP = requests.Session()
HTTP.trust_env = False
# What Alertmanager has told its webhook.
notices: list[Any] = []
servers: dict[str, subprocess.Popen[bytes]] = {}


def run(words: str, *more: str) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, *words.split(), *more, "--cluster", "c"]
    environment = os.environ | (
        {"XORCAST_RECEIVER_PASSWORD": PASSWORD} if "grid@" in words else {}
    )
    return subprocess.run(
        command, cwd=ROOT, capture_output=True, text=True, check=False, env=environment
    )


def xorcast(words: str, *more: str) -> str:
    done = run(words, *more)
    assert done.returncode == 0, done.stderr
    return done.stdout


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        assert time.monotonic() < deadline, run("warning list").stdout
        time.sleep(0.2)


def node(index: int) -> Any:
    return json.loads((ROOT / "c/cluster.json").read_text())["nodes"][index]


def leader() -> int:
    eventually(lambda: json.loads(xorcast("status --json"))["leader"])
    return int(json.loads(xorcast("status --json"))["leader"][1:])


def iso(unix_s: int) -> str:
    return dt.datetime.fromtimestamp(unix_s, dt.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class Webhook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        notices.extend(
            json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]
        )
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def start(name: str, *command: str) -> None:
    with (ROOT / f"{name}.log").open("ab") as log:
        servers[name] = subprocess.Popen(
            command, cwd=ROOT, stdout=log, stderr=log, start_new_session=True
        )


def stop(*names: str) -> None:
    for name in names or list(servers):
        servers[name].kill()
        servers.pop(name).wait()


def start_receivers() -> None:
    flags = f"--config.file=am.yml --storage.path=am --cluster.listen-address= --web.listen-address={ALERTMANAGER[7:]}"
    start("alertmanager", "prometheus-alertmanager", *flags.split())
    start(
        "broker",
        shutil.which("mosquitto") or "/usr/sbin/mosquitto",
        "-c",
        "broker.conf",
    )


def subscribe(*flags: str) -> list[str]:
    return [
        "mosquitto_sub",
        "-h",
        "127.0.0.1",
        "-u",
        "grid",
        "-P",
        PASSWORD,
        "-t",
        "site/1/+/#",
        *flags,
    ]


def open_room() -> None:
    """Starts both receivers, until the module's tests end."""
    unittest.addModuleCleanup(stop)
    hook = {
        "name": "hook",
        "webhook_configs": [{"url": f"http://127.0.0.1:{WEBHOOK_PORT}"}],
    }
    route = {
        "receiver": "hook",
        "group_by": ["..."],
        "group_wait": "0s",
        "group_interval": "1s",
    }
    (ROOT / "am.yml").write_text(json.dumps({"route": route, "receivers": [hook]}))
    (ROOT / "broker.conf").write_text(
        f"listener {BROKER_PORT} 127.0.0.1\npassword_file passwords\nuser {getpass.getuser()}\n"
    )
    subprocess.run(
        ["mosquitto_passwd", "-b", "-c", ROOT / "passwords", "grid", PASSWORD],
        check=True,
    )
    threading.Thread(
        target=ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Webhook).serve_forever,
        daemon=True,
    ).start()
    start_receivers()


def listed(flags: str = "") -> Any:
    return json.loads(xorcast(f"warning list --json {flags}"))


Topic = tuple[str, str | None]


def at_alertmanager() -> list[Topic]:
    try:
        alerts = HTTP.get(f"{ALERTMANAGER}/api/v2/alerts", timeout=10).json()
    except requests.ConnectionError:
        return []
    return sorted(
        ((it["labels"]["schedule"], it["labels"].get("key")) for it in alerts), key=str
    )


def at_broker() -> list[Topic]:
    lines = subprocess.run(
        subscribe("--retained-only", "-W", "1"), capture_output=True, check=False
    ).stdout
    messages = [json.loads(it) for it in lines.splitlines()]
    return sorted(
        ((it["schedule"], it["key"]) for it in messages if it["firing"]), key=str
    )
