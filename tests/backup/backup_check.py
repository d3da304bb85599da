"""Backs a grid up while its boxes fail, loses it, and restores it into others.

Usage: backup_check.py PATH_TO_XORCAST. It needs SeaweedFS's `weed` on the PATH.
"""

import datetime as dt
import hashlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import requests

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
START = dt.datetime(2026, 3, 1, tzinfo=dt.UTC)
WINDOWS = 24
FILES = {
    "r.sql": "CREATE TABLE r (meter INTEGER, ts TIMESTAMP, kw INTEGER)",
    "m.sql": "CREATE TABLE m (meter INTEGER, feeder VARCHAR) WITH (lookup = true)",
    "s.sql": "SELECT feeder, count(*) AS n, sum(kw) AS kw FROM r JOIN m USING (meter) GROUP BY 1",
    "m1.csv": "meter,feeder\n0,a\n1,a\n2,b\n",
    "m2.csv": "meter,feeder\n0,c\n1,c\n2,d\n",
}
KEYS = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
HISTORY = "SELECT * FROM results.s ORDER BY window_start, feeder"


def window(index: int) -> str:
    return f"{START + dt.timedelta(minutes=15 * index):%Y-%m-%dT%H:%MZ}"


def readings(index: int, kw: int) -> str:
    ts = window(index).replace("Z", ":00Z")
    return "meter,ts,kw\n" + "".join(f"{it},{ts},{kw}\n" for it in range(3))


def load(feeders: str, files: int, kw: int) -> str:
    """The result over so many files, whose values add up to `kw` for each meter."""
    return (
        f"feeder,n,kw\n{feeders[0]},{2 * files},{2 * kw}\n{feeders[1]},{files},{kw}\n"
    )


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 240
    while True:
        try:
            if holds():
                return
        except (AssertionError, OSError):
            if time.monotonic() > deadline:
                raise
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


class Grid:
    def __init__(self, shape: str) -> None:
        self.name = uuid.uuid4().hex[:8]
        unittest.addModuleCleanup(self.ok, "cluster down")
        self.ok(f"cluster up {shape} -s 1")

    def start(self, words: str) -> subprocess.Popen[str]:
        command = [PROGRAM, *words.split(), "--cluster", self.name]
        pipe = subprocess.PIPE
        return subprocess.Popen(command, cwd=ROOT, text=True, stdout=pipe, stderr=pipe)

    def ends(self, code: int, words: str) -> str:
        process = self.start(words)
        said = "".join(process.communicate())
        assert process.returncode == code, f"{words}: {process.returncode}: {said}"
        return said

    def ok(self, words: str) -> str:
        return self.ends(0, words)

    def node(self, number: int) -> Any:
        return json.loads((ROOT / self.name / "cluster.json").read_text())["nodes"][
            number
        ]

    def call(
        self, method: str, path: str, via: int = 0, **more: Any
    ) -> requests.Response:
        token = (ROOT / self.name / "admin.token").read_text().strip()
        url, headers = (
            self.node(via)["api"] + path,
            {"Authorization": f"Bearer {token}"},
        )
        answer = requests.request(method, url, headers=headers, timeout=120, **more)
        assert answer.ok, answer.text
        return answer

    def get(self, path: str, **params: object) -> Any:
        return self.call("GET", path, params=params).json()

    def deliver(self, via: int, index: int, kw: int) -> Any:
        text, key = readings(index, kw), uuid.uuid4().hex
        place = {"table": "r", "window": window(index)}
        self.call("PUT", "/v1/upload", via, params={"key": key}, data=text)
        receipt = f"{hashlib.sha256(text.encode()).hexdigest()}  {kw}.csv\n"
        self.call("POST", "/v1/receipt", via, json={**place, "text": receipt})
        files = [{"name": f"{kw}.csv", "key": key}]
        return self.call(
            "POST", "/v1/ingest", via, json={**place, "files": files}
        ).json()[0]

    def result(self, index: int, **more: object) -> tuple[str, str]:
        params = {"schedule": "s", "window": window(index), **more}
        answer = self.call("GET", "/v1/result/output", params=params)
        return answer.headers["Xorcast-Job-Id"], answer.text

    def outputs(self) -> dict[str, str]:
        jobs = self.get("/v1/jobs", limit=1000)
        ids = [it["job_id"] for it in jobs if it["state"] == "committed"]
        asked = {it: {"id": it, "provisional": "true"} for it in ids if it[0] != "."}
        return {
            id: self.call("GET", "/v1/job/output", params=it).text
            for id, it in asked.items()
        }

    def history(self) -> str:
        return self.call(
            "POST", "/v1/sql", json={"sql": HISTORY, "to": window(WINDOWS - 1)}
        ).text

    def audit(self) -> list[str]:
        return [it["what"] for it in self.get("/v1/audit", limit=1000)]

    def kill_leader(self) -> str:
        leader: str = json.loads(self.ok("status --json"))["leader"]
        self.ok(f"cluster fault kill {leader}")
        return leader

    def has_volume(self) -> bool:
        logs = (ROOT / self.name).glob("**/*.log")
        return any("put old results together" in it.read_text() for it in logs)


def start_bucket() -> Callable[[], object]:
    """Gives a check of whether it serves."""
    ports = {it: free_port() for it in ["master", "volume", "filer", "s3"]}
    words = ["weed", "server", "-s3", "-ip=127.0.0.1", f"-dir={ROOT}"]
    words += ["-s3.port.iceberg=0", "-master.telemetry=false"]
    words += ["-master.volumeSizeLimitMB=16", "-volume.max=50"]
    for name, port in ports.items():
        words += [f"-{name}.port={port}", f"-{name}.port.grpc={free_port()}"]
    words += [f"-{it}.localSocket={ROOT}/{it}.sock" for it in ["filer", "s3"]]
    filer, s3 = (f"http://127.0.0.1:{ports[it]}" for it in ["filer", "s3"])
    os.environ.update(KEYS, AWS_ENDPOINT=s3, AWS_ALLOW_HTTP="true")
    server = subprocess.Popen(
        words, cwd=ROOT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    unittest.addModuleCleanup(server.wait)
    unittest.addModuleCleanup(server.kill)
    first = f"{filer}/buckets/copies/first"
    return lambda: (
        requests.post(first, files={"file": b"x"}, timeout=9).ok
        and requests.get(s3, timeout=9).status_code
    )


def objects(folder: str) -> list[Path]:
    return sorted((ROOT / folder).glob("objects/*/[0-9a-f]*"))


class Drill(unittest.TestCase):
    """Boxes n001 and n005 feed the old grid. The last window has only n005's file."""

    outputs: dict[str, str]
    history: str
    audit: list[str]
    later_id: str
    old_disk: Path
    cursors: list[str]

    @classmethod
    def setUpClass(cls) -> None:
        for name, text in FILES.items():
            (ROOT / name).write_text(text)
        bucket_serves = start_bucket()
        old = Grid("--segments 2 --nodes-per-segment 3")
        old.ok("table create --schema r.sql")
        old.ok("table create --schema m.sql")
        old.ok("ingest --node n004 --table m m1.csv")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda it: old.deliver(1, it, it), range(WINDOWS - 1)))
            list(pool.map(lambda it: old.deliver(5, it, 100), range(WINDOWS)))
        old.deliver(5, 2, 666)
        old.ok(f"schedule set --name s --sql s.sql --from {window(0)}")
        until(lambda: all(old.result(it, provisional="true") for it in range(WINDOWS)))
        old.ok(
            f"table withdraw --table r --node n005 --window {window(2)} --file 666.csv"
        )
        until(lambda: old.result(2)[1] == load("ab", 2, 102))
        old.ok("ingest --node n004 --table m m2.csv")
        old.ok(f"submit --job-id j --sql s.sql --window {window(1)} --output j.csv")

        # This one is killed, and the next loses the leader and a disk while it copies.
        cut = old.start("backup --to b --with-input --plain")
        until(lambda: objects("b"))
        cut.kill()
        cut.communicate()
        old.ok("cluster fault pause n004")
        backup = old.start("backup --to b --with-input --plain")
        old.ok("cluster fault resume n004")
        old.ok(f"cluster fault restart {old.kill_leader()}")
        until(lambda: old.get("/v1/redundancy")["exposed"] == 0)
        old.ok("cluster fault wipe n003")
        said = backup.communicate()
        assert backup.returncode == 0, said
        old.ok("cluster fault restart n003")

        until(old.has_volume)
        cls.outputs, cls.history, cls.audit = old.outputs(), old.history(), old.audit()
        cls.cursors = [old.get("/v1/changes", schedule="s")["cursor"]]
        until(bucket_serves)
        (ROOT / "key").write_text(os.urandom(32).hex())
        old.ok("backup --to s3://copies/grid --key-file key")
        until(
            lambda: "of which 0 are new" in old.ok("backup --to b --with-input --plain")
        )
        objects("b")[0].write_bytes(b"rot")
        old.ok("backup --to b --with-input --plain")

        old.deliver(5, 3, 7)
        until(lambda: old.result(3)[1] == load("ab", 3, 110))
        cls.later_id = old.result(3)[0]
        cls.cursors.append(old.get("/v1/changes", schedule="s")["cursor"])
        old.ok(f"submit --job-id late --sql s.sql --window {window(3)} --output j.csv")
        old.ok("cluster down")
        cls.old_disk = ROOT / old.node(3)["data_dir"]

    def check_past(self, new: Grid) -> None:
        outputs = new.outputs()
        self.assertEqual({it: outputs.get(it) for it in self.outputs}, self.outputs)
        self.assertEqual(outputs["j"], load("cd", 2, 101))
        self.assertEqual(new.result(0)[1], load("ab", 2, 100))
        self.assertEqual(new.history(), self.history)
        (ROOT / "other.sql").write_text("SELECT count(*) FROM r")
        new.ends(
            3, f"submit --job-id j --sql other.sql --window {window(1)} --output j.csv"
        )
        new.get("/v1/changes", schedule="s", cursor=self.cursors[0])
        self.assertRaises(
            AssertionError, new.get, "/v1/changes", schedule="s", cursor=self.cursors[1]
        )
        self.assertEqual(new.get("/v1/redundancy")["exposed"], 0)

    def test_a_smaller_grid_goes_on_after_damage_and_a_crash(self) -> None:
        new = Grid("--nodes-per-segment 4")
        shutil.copytree(ROOT / "b", ROOT / "bad")
        point = ROOT / "bad/points" / (ROOT / "bad/latest").read_text().strip()
        largest = max(objects("bad"), key=lambda it: it.stat().st_size)
        for file in [point, largest, ROOT / "bad/latest"]:
            whole = file.read_bytes()
            for bad in [
                whole[:-2],
                whole[:9] + bytes([whole[9] ^ 1]) + whole[10:],
                None,
            ]:
                file.unlink()
                if bad is not None:
                    file.write_bytes(bad)
                new.ends(2, "restore --from bad")
            file.write_bytes(whole)
        new.ends(2, "restore --from b --rename n005=n009")
        self.assertIn("this grid is empty", new.ends(2, "backup --to b --plain"))
        self.assertEqual(new.get("/v1/tables"), [])

        restore = "restore --from b --rename n005=n002"
        cut = new.start(restore)
        until(lambda: any((ROOT / new.node(0)["data_dir"]).glob("packs/*")))
        cut.kill()
        cut.communicate()
        new.ok("cluster fault kill n000 n001 n002 n003")
        new.ok("cluster up")
        new.ok(restore)
        self.assertIn("already", new.ok(restore))
        self.assertIn(
            "empty one", new.ends(2, "restore --from s3://copies/grid --key-file key")
        )
        self.assertIn("confirm --table r", new.ends(4, "doctor"))
        new.ok("confirm --table r --table m")
        self.check_past(new)
        audit = [it.replace("n005", "n002") for it in self.audit]
        self.assertEqual(new.audit()[-len(audit) :], audit)

        self.assertFalse(new.deliver(2, 4, 100)["is_new"])
        new.ok("audit verify --job-id j")
        new.deliver(2, 3, 8)
        new.deliver(2, 2, 1)
        new.deliver(1, WINDOWS - 1, 1)
        new.deliver(1, WINDOWS, 1)
        new.deliver(2, WINDOWS, 2)
        until(lambda: new.result(2)[1] == load("ab", 3, 103))
        until(lambda: new.result(3)[1] == load("ab", 3, 111))
        until(lambda: new.result(WINDOWS - 1)[1] == load("ab", 2, 101))
        until(lambda: new.result(WINDOWS)[1] == load("cd", 2, 3))
        self.assertNotIn(self.later_id, new.outputs())
        self.assertNotEqual(new.result(WINDOWS)[0], f"s@{window(WINDOWS)}")
        submit = f"submit --sql s.sql --window {window(3)} --output j.csv --job-id"
        self.assertIn("may have had an output", new.ends(4, f"{submit} late"))
        new.ok(f"{submit} later --new-id")
        self.assertEqual((ROOT / "j.csv").read_text(), load("cd", 3, 111))

        new.ok("cluster fault wipe n003")
        shutil.copytree(
            self.old_disk, ROOT / new.node(3)["data_dir"], dirs_exist_ok=True
        )
        self.assertIn(
            "belongs to the cluster", new.ends(4, "cluster fault restart n003")
        )
        new.ok("cluster down")

    def test_another_grid_has_the_results_from_a_bucket_without_the_input(self) -> None:
        new = Grid("--segments 3 --nodes-per-segment 1")
        self.assertIn("--key-file", new.ends(2, "restore --from s3://copies/grid"))
        self.assertIn(
            "--node n10005", new.ok("restore --from s3://copies/grid --key-file key")
        )
        new.ok("cluster down")
        new.ok("cluster up")
        new.ok("confirm --all")
        self.check_past(new)
        self.assertIn(
            "expired",
            new.ends(
                4,
                f"submit --job-id k --new-id --sql s.sql --window {window(1)} --output k.csv",
            ),
        )
        new.deliver(1, 1, 9)
        new.deliver(1, WINDOWS, 1)
        until(lambda: new.result(WINDOWS, provisional="true"))
        self.assertRaises(AssertionError, new.result, WINDOWS)
        new.ok("table stop-feeding --table r --node n10005")
        until(lambda: new.result(WINDOWS)[1] == load("cd", 1, 1))
        self.assertEqual(new.result(1)[1], load("ab", 2, 101))
        new.ok("cluster down")


class Encryption(unittest.TestCase):
    def test_a_backup_is_encrypted_unless_it_is_asked_to_be_plain(self) -> None:
        old, new = Grid("--nodes-per-segment 3"), Grid("--nodes-per-segment 3")
        (ROOT / "r.sql").write_text(FILES["r.sql"])
        (ROOT / "kw.sql").write_text("SELECT sum(kw) AS secret_total FROM r")
        for name in ["right", "wrong"]:
            (ROOT / name).write_text(os.urandom(32).hex())
        old.ok("table create --schema r.sql")
        old.deliver(1, 0, 1)
        old.ok(f"submit --sql kw.sql --window {window(0)} --output kw.csv --job-id j")

        self.assertIn("--plain", old.ends(2, "backup --to closed"))
        old.ok("backup --to open --with-input --plain")
        backup = "backup --to closed --with-input --key-file"
        old.ok(f"{backup} right")
        for place in ["open", "closed"]:
            files = [it for it in (ROOT / place).rglob("*") if it.is_file()]
            shows = any(b"secret_total" in it.read_bytes() for it in files)
            self.assertEqual(shows, place == "open")
        names = [{it.name for it in objects(place)} for place in ["open", "closed"]]
        self.assertTrue(names[0].isdisjoint(names[1]))
        self.assertIn("another key", old.ends(2, f"{backup} wrong"))
        self.assertIn("is encrypted", old.ends(2, "backup --to closed --plain"))
        self.assertIn("its own", old.ends(2, "backup --to open --key-file right"))

        objects("closed")[0].write_bytes(objects("closed")[1].read_bytes())
        restore = "restore --from closed --key-file"
        self.assertIn("damaged", new.ends(2, f"{restore} right"))
        (ROOT / "closed/latest").write_bytes(b"damaged")
        self.assertIn("--point", new.ends(2, f"{restore} right"))
        old.ends(2, f"{backup} wrong")
        self.assertIn("of which 1 are new", old.ok(f"{backup} right"))
        self.assertIn("another key", new.ends(2, f"{restore} wrong"))
        new.ok(f"{restore} right")
        self.assertEqual(new.outputs()["j"], (ROOT / "kw.csv").read_text())
        for grid in [old, new]:
            grid.ok("cluster down")


class LostSegment(unittest.TestCase):
    def test_input_that_is_declared_to_outlasts_the_disks_of_its_segment(self) -> None:
        grid = Grid("--segments 3 --nodes-per-segment 3")
        (ROOT / "r.sql").write_text(FILES["r.sql"])
        (ROOT / "sum.sql").write_text("SELECT sum(kw) AS kw FROM r")
        grid.ok("table create --schema r.sql")
        grid.deliver(7, 0, 1)
        # Repair spreads the first file. The second is spread when it is acknowledged.
        far = {"statement": "ALTER TABLE r SET (survive = 'segment')"}
        grid.call("POST", "/v1/table/alter", json=far)
        until(lambda: not grid.get("/v1/redundancy")["unspread"])
        grid.deliver(8, 0, 10)
        submit = f"submit --sql sum.sql --window {window(0)} --output sum.csv --job-id"
        grid.ok("cluster fault wipe n006 n007 n008")
        grid.ok(f"{submit} dead")
        self.assertEqual((ROOT / "sum.csv").read_text(), "kw\n33\n")
        self.assertIn(
            "2 objects of table r would not yet outlast", grid.ends(4, "doctor")
        )
        grid.ok("cluster fault restart n006 n007 n008")
        grid.ok(f"{submit} empty")
        self.assertEqual((ROOT / "sum.csv").read_text(), "kw\n33\n")
        until(lambda: grid.ok("doctor"))
        grid.ok("cluster down")


if __name__ == "__main__":
    unittest.main()
