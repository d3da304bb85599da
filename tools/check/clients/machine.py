"""A recorder's place in a grid: the boxes that run on its own machine, and the way to all the others."""

import json
import shutil
import tomllib
from pathlib import Path

from check.common.files import sync
from check.common.product import Cluster, Json, eventually

API_PORT_OFFSET = 100
"""From a segment's emulator to the API of its box 0."""
MEETING_S_MAX = 300


class Machine:
    """Without `segments`, the whole grid runs here, and somebody else has started it."""

    def __init__(self, program: Path, folder: Path, segments: list[int] | None) -> None:
        self.is_alone = segments is None
        self.own = self.grid = Cluster(program, folder)
        if segments is not None:
            self.grid = Cluster(program, folder / "clients")
            self.open_to_others(segments)
        self.boxes = self.own.boxes()
        self.segments = sorted({box.segment for box in self.boxes.values()})
        self.all_segments = sorted({box.segment for box in self.grid.boxes().values()})

    def open_to_others(self, segments: list[int]) -> None:
        """An emulated box serves on loopback, unless `cluster.json` already has an address for it."""
        network = tomllib.loads((self.own.folder / "grid.toml").read_text())["network"]
        emulators = {segment["id"]: segment["medium"]["emulated"]["address"] for segment in network["segments"]}

        def node(box: Json) -> Json:
            host, port = emulators[box["segment"]].split(":")
            api = f"http://{host}:{int(port) + API_PORT_OFFSET + box['id']}"
            folders = {f"{kind}_dir": str(self.own.folder / kind / box["name"]) for kind in ("data", "spool")}
            return {"name": box["name"], "segment": box["segment"], "pid": None, "api": api} | folders

        nodes = [node(box) for box in network["boxes"]]
        self.grid.folder.mkdir(exist_ok=True)
        shutil.copy(self.own.folder / "admin.token", self.grid.folder)
        write_listing(self.grid, nodes)
        if not (self.own.folder / "cluster.json").exists():
            write_listing(self.own, [node for node in nodes if node["segment"] in segments])

    def start_boxes(self) -> Json:
        self.own.run("cluster", "up", "--only-segment", ",".join(map(str, self.segments)))
        return {"outcome": "ok"}

    def meet(self, place: str) -> None:
        """Waits until every machine that has boxes is here too. Each says so by creating a table."""
        if self.is_alone:
            return
        for segment in self.segments:
            (schema := self.grid.folder / "meeting.sql").write_text(f"CREATE TABLE {place}_{segment} (x INTEGER)")
            self.grid.run("table", "create", "--schema", schema)

        def are_all_here() -> bool:
            tables = self.grid.start("table", "list").wait().stdout
            return all(f"{place}_{segment}" in tables for segment in self.all_segments)

        eventually(are_all_here, MEETING_S_MAX, f"not every machine has come to {place}", every_s=0.5)


def write_listing(cluster: Cluster, nodes: list[Json]) -> None:
    (path := cluster.folder / "cluster.json").write_text(json.dumps({"version": 1, "nodes": nodes, "emulators": []}))
    sync(path)
