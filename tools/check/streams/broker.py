"""Mosquitto and one `xorcast collect`, either of which can be ended and started again."""

import getpass
import shutil
import socket
import subprocess
from pathlib import Path

from check.common.product import Box, Cluster, Json, eventually

START_S_MAX = 60
CONFIGURATION = Path(__file__).resolve().parents[3] / "examples/mosquitto/xorcast.conf"


class Broker:
    def __init__(self, cluster: Cluster, box: Box, table: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.folder, self.box = cluster.folder / "broker", box.name
        self.folder.mkdir()
        (self.folder / "broker.conf").write_text(
            f"listener {self.port} 127.0.0.1\nallow_anonymous true\nuser {getpass.getuser()}\n"
            + CONFIGURATION.read_text()
        )
        collect = f"collect --mqtt mqtt://127.0.0.1:{self.port} --topic meters --table {table} --broker-keeps-all --spool".split()
        self.commands: dict[str, list[str | Path]] = {
            "broker": [
                shutil.which("mosquitto") or "/usr/sbin/mosquitto",
                "-c",
                "broker.conf",
            ],
            "collector": [cluster.program, *collect, box.spool_dir],
        }
        self.processes = {name: self.start(name) for name in self.commands}

    def start(self, name: str) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("a") as log:
            return subprocess.Popen(self.commands[name], cwd=self.folder, stderr=log)

    def await_subscription(self) -> None:
        log = self.folder / "collector.log"
        eventually(
            lambda: "collecting" in log.read_text(),
            START_S_MAX,
            "the collector has not subscribed",
        )

    def end(self, name: str) -> None:
        # Mosquitto acknowledges messages before it saves them, so a kill would make it lose some itself.
        (
            self.processes[name].terminate
            if name == "broker"
            else self.processes[name].kill
        )()
        self.processes[name].wait()

    def interrupt(self, name: str) -> Json:
        self.end(name)
        self.processes[name] = self.start(name)
        return {"outcome": "ok"}

    def publish(self, message: bytes) -> Json:
        command = f"mosquitto_pub -h 127.0.0.1 -p {self.port} -q 1 -t meters -s".split()
        done = subprocess.run(command, input=message, capture_output=True, check=False)
        return {
            "outcome": "unknown" if done.returncode else "ok",
            "message": done.stderr.decode(),
        }
