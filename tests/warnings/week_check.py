"""An ordinary week of the shipped recipes, compressed, against its own truth. Usage: week_check.py PATH_TO_XORCAST

Each event happens once. With WINDOWS=672 each happens twice, in an order that SEED chooses, with calm windows between.
Three readings in a hundred are dropped throughout. A window's readings are sent only once the last has been judged, and
promises go by windows and not by seconds. So a busy machine only takes longer.
"""

import csv
import dataclasses
import datetime as dt
import hashlib
import json
import os
import random
import shutil
import time
import unittest
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from control_room import (
    ALERTMANAGER,
    ROOT,
    at_alertmanager,
    at_broker,
    eventually,
    iso,
    leader,
    listed,
    node,
    notices,
    open_room,
    start,
    subscribe,
    xorcast,
)

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
WINDOW_S, READINGS_DUE, DROPPED, RATING_KW = 4, 15, 0.03, 100
HISTORY_WINDOWS = 8 * 96
HEADER = "ts,meter_id,feeder_id,rev,kw,kvar,volts\n"
# Each feeder's meters report to one box, and each segment has two such.
BOXES = {f"F{box}": box for box in (1, 2, 4, 5, 7, 8)}
ALERTS = ("overload", "heat")
WEATHER_AHEAD_S = 7200
HEAT = f"""SELECT feeder_id, CASE WHEN is_over OR temp IS NOT NULL THEN is_over END AS is_over
    FROM results.overload LEFT JOIN weather ON ts = window_start + INTERVAL '{WEATHER_AHEAD_S} seconds'"""
WEATHER = f"CREATE TABLE weather (ts TIMESTAMP, temp INTEGER, PRIMARY KEY (ts)) WITH (window_seconds = {WINDOW_S}, survive = 'segment')"
SEED = int(os.environ.get("SEED", "1"))


@dataclasses.dataclass
class Meter:
    name: str
    listed_on: str
    feeder: str
    peak_kw: int
    kw: float = 2
    is_silent: bool = False


def open_window() -> int:
    return int(time.time()) // WINDOW_S * WINDOW_S


def unix(text: str) -> int:
    return int(dt.datetime.fromisoformat(text).timestamp())


def write(name: str, text: str) -> str:
    (ROOT / name).write_text(text)
    return name


def example(name: str) -> str:
    """With a window for each quarter hour."""
    text = (EXAMPLES / f"{name}.sql").read_text().replace("// 900", f"// {WINDOW_S}")
    return write(
        f"{Path(name).name}.sql", text.replace("'15 minutes'", f"'{WINDOW_S} seconds'")
    )


def query(sql: str) -> list[dict[str, str]]:
    return list(csv.DictReader(xorcast("sql --provisional", sql).splitlines()))


class Town:
    """The meters, their collectors, and what each feeder really drew."""

    def __init__(self) -> None:
        self.random = random.Random(SEED)
        self.meters = [
            Meter(f"{feeder}-{at}", feeder, feeder, 4 if at else 90)
            for feeder in BOXES
            for at in range(12)
        ]
        self.large = {it.listed_on: it for it in self.meters if it.peak_kw > 4}
        self.truth: dict[tuple[int, str], float] = {}
        # By window and listed feeder, the files that its collector has made.
        self.files: dict[tuple[int, str], dict[str, str]] = {}
        # A collector that is down loses its readings. One that is late keeps the last third back.
        self.down: set[str] = set()
        self.late: dict[str, list[tuple[int, list[str]]]] = {}

    def measure(self, window: int) -> dict[str, list[str]]:
        """Each collector's lines, in the order of time."""
        lines: dict[str, list[str]] = {feeder: [] for feeder in BOXES}
        self.truth.update({(window, feeder): 0 for feeder in BOXES})
        for meter in self.meters:
            kw = round(meter.kw + self.random.uniform(-0.5, 0.5), 3)
            self.truth[window, meter.feeder] += kw
            for step in range(0 if meter.is_silent else READINGS_DUE):
                ms = step * WINDOW_S * 1000 // READINGS_DUE
                ts = iso(window + ms // 1000).replace("Z", f".{ms % 1000:03}Z")
                if self.random.random() >= DROPPED:
                    line = f"{ts},{meter.name},{meter.feeder},0,{kw},,\n"
                    lines[meter.listed_on].append(line)
        return {feeder: sorted(own) for feeder, own in lines.items()}

    def load(self, windows: Iterable[int]) -> None:
        lines = (
            line for it in windows for own in self.measure(it).values() for line in own
        )
        xorcast(
            "load --table readings",
            write(f"{time.time()}.csv", HEADER + "".join(lines)),
        )

    def spool(self, feeder: str, name: str, text: str) -> None:
        folder = ROOT / "c" / node(BOXES[feeder])["spool_dir"] / "readings"
        folder.mkdir(exist_ok=True)
        (folder / f".{name}").write_text(text)
        (folder / f".{name}").rename(folder / name)

    def send(
        self, window: int, feeder: str, lines: list[str], is_last: bool = True
    ) -> None:
        files = self.files.setdefault((window, feeder), {})
        if lines:
            name = f"{window}-{len(files)}.csv"
            files[name] = HEADER + "".join(lines)
            self.spool(feeder, name, files[name])
        if is_last:
            named = (
                f"{hashlib.sha256(text.encode()).hexdigest()}  {name}\n"
                for name, text in files.items()
            )
            self.spool(feeder, f"{iso(window)}.receipt", "".join(named) or "none\n")

    def collect(self, window: int) -> None:
        for feeder, lines in self.measure(window).items():
            if feeder in self.late:
                cut = len(lines) * 2 // 3
                self.late[feeder].append((window, lines[cut:]))
                self.send(window, feeder, lines[:cut], is_last=False)
            elif feeder not in self.down:
                self.send(window, feeder, lines)

    def catch_up(self, feeder: str) -> None:
        for window, lines in self.late.pop(feeder):
            self.send(window, feeder, lines)

    def list_meters(self) -> None:
        rows = (
            f"{it.name},{it.listed_on},{READINGS_DUE},{it.peak_kw}\n"
            for it in self.meters
        )
        write("meters.csv", "meter_id,feeder_id,readings_due,peak_kw\n" + "".join(rows))
        xorcast("ingest --node n000 --table meters meters.csv")


class Week(unittest.TestCase):
    def setUp(self) -> None:
        self.town, self.random = Town(), random.Random(SEED)
        # During a cut, the flag for a box that has the log.
        self.at_leader = ""
        self.cut_segment: int | None = None
        open_room()
        self.addCleanup(xorcast, "cluster down")
        self.start_grid()
        options = f") WITH (window_seconds = {WINDOW_S}, sources = 'announced')"
        readings = (EXAMPLES / "schema.sql").read_text().replace(");", options)
        schemas = [write("readings.sql", readings), write("weather.sql", WEATHER)]
        for schema in [
            *schemas,
            example("recipes/meters_schema"),
            example("recipes/ratings_schema"),
        ]:
            xorcast("table create --schema", schema)
        write(
            "ratings.csv",
            "feeder_id,rating_kw\n" + "".join(f"{it},{RATING_KW}\n" for it in BOXES),
        )
        xorcast("ingest --node n000 --table ratings ratings.csv")
        self.town.list_meters()

        last = open_window()
        first = last - HISTORY_WINDOWS * WINDOW_S
        self.town.load(range(first, last, WINDOW_S))
        counted = "--key feeder_id --count meters --expected due --lookback 0 --handles-gaps meters"
        self.schedule(
            "quarters",
            example("recipes/quarter_load"),
            f"{counted} --from {iso(first)}",
        )
        for window in (*range(first, last, 96 * WINDOW_S), last - WINDOW_S):
            xorcast(
                f"schedule result --name quarters --window {iso(window)} --output out.csv --wait 600"
            )
        windows = "SELECT DISTINCT window_start FROM results.quarters"
        eventually(lambda: len(query(windows)) >= HISTORY_WINDOWS)
        for box in BOXES.values():
            xorcast(f"table start-feeding --table readings --node {node(box)['name']}")
        # The last window whose readings were sent.
        self.window = open_window() - WINDOW_S
        self.town.load(range(last, self.window + WINDOW_S, WINDOW_S))

        self.weather_end = self.window
        self.issue_weather(3)
        since = f"--from {iso(self.window + WINDOW_S)}"
        alert = f"{since} --alert feeder_id --when is_over --lookback 0 --max-missing 0.1 --stale-after 3600"
        self.schedule(
            "forecast",
            example("recipes/forecast"),
            f"{since} --lookback {2688 * WINDOW_S} --handles-gaps results.quarters",
        )
        self.schedule(
            "overload", example("recipes/overload"), f"{alert} --handles-gaps ratings"
        )
        self.schedule(
            "heat",
            write("heat.sql", HEAT),
            f"{alert} --lookahead {WEATHER_AHEAD_S} --forecasts --handles-gaps weather",
        )
        self.set_receivers()
        start("messages", *subscribe())

    def start_grid(self) -> None:
        xorcast("cluster up --segments 3 --nodes-per-segment 3 -s 1 --threads 1")

    def set_receivers(self) -> None:
        xorcast(f"warning set-receiver --name room --url {ALERTMANAGER}")
        xorcast("warning set-receiver --name scada --url mqtt://grid@127.0.0.1/site/1")

    def schedule(self, name: str, file: str, options: str) -> None:
        xorcast(
            f"schedule set --name {name} --sql {file} --grace 1 --deadline {10 * WINDOW_S} {options}"
        )

    def issue_weather(self, windows: int) -> None:
        """For so many windows after the present one."""
        new = range(self.weather_end, self.window + (windows + 1) * WINDOW_S, WINDOW_S)
        if new:
            rows = "".join(f"{iso(it + WEATHER_AHEAD_S)},20\n" for it in new)
            xorcast(
                "load --table weather",
                write(f"{time.time()}.csv", "ts,temp\n" + rows),
            )
            self.weather_end = new.stop

    def send_next(self) -> None:
        self.window += WINDOW_S
        time.sleep(max(0, self.window + WINDOW_S - time.time()))
        self.town.collect(self.window)

    def step(self, count: int = 1, has_weather: bool = True) -> None:
        """Sends the next windows, and waits until both alerts have judged each with all results below."""

        def has_judged(alert: Any) -> bool:
            is_next = alert["window"] and unix(alert["window"]) >= self.window
            return bool(is_next) and "had no rows" not in (alert["trouble"] or "")

        for _ in range(count):
            if has_weather and self.weather_end <= self.window + WINDOW_S:
                self.issue_weather(4)
            self.send_next()
            eventually(self.has_all_readings)
            eventually(
                lambda: (
                    sum(map(has_judged, listed(self.at_leader)["alerts"]))
                    == len(ALERTS)
                )
            )

    def has_all_readings(self) -> bool:
        """A window that is sent behind the clock gets no grace, so its first result may lack some."""
        near = (it for it, box in BOXES.items() if box // 3 != self.cut_segment)
        files = (
            text
            for it in near
            for text in self.town.files.get((self.window, it), {}).values()
        )
        sent = sum(text.count("\n") - 1 for text in files)
        rows = query(
            f"SELECT readings FROM results.quarters WHERE window_start = '{iso(self.window)}'"
        )
        return sum(int(it["readings"]) for it in rows) >= sent

    def at_receivers(self, feeder: str, alerts: Iterable[str]) -> None:
        """Waits until both have the feeder's warnings of just these alerts."""
        eventually(
            lambda: all(
                {alert for alert, key in at() if key == feeder} == set(alerts)
                for at in (at_alertmanager, at_broker)
            )
        )

    def overload(self, *feeders: str) -> None:
        """Its first window raises it."""
        for feeder in feeders:
            self.town.large[feeder].kw = 88
        self.step()
        for feeder in feeders:
            self.at_receivers(self.town.large[feeder].feeder, ALERTS)

    def relieve(self, *feeders: str) -> None:
        """Nothing holds a feeder once it has been measured for two windows. But the forecast may go on firing."""
        for feeder in feeders:
            self.town.large[feeder].kw = 2
        keys = {self.town.large[it].feeder for it in feeders}
        self.step(2)
        for _ in range(4):
            self.step()
            eventually(lambda: not self.stuck())
            if not keys & self.firing():
                break
        for key in keys - self.firing():
            self.at_receivers(key, [])

    def firing(self) -> set[str]:
        return {it["key"] for it in listed(self.at_leader)["firing"]}

    def stuck(self) -> set[str]:
        """The unknown feeders that have all their meters, and room to spare."""
        alerts = listed(self.at_leader)["alerts"]
        doubtful = query(
            "SELECT feeder_id FROM results.quarters JOIN results.overload USING (feeder_id, window_start)"
            f" WHERE window_start = '{iso(self.window)}' AND (meters < due OR worst_kw + silent_kw + dropped_kw > {RATING_KW})"
        )
        return {key for it in alerts for key in it["unknown_keys"]} - {
            it["feeder_id"] for it in doubtful
        }

    def assert_held(self, *feeders: str) -> None:
        """Two windows later, they are still listed, and at both receivers."""
        self.step(2)
        wanted = {(alert, feeder) for alert in ALERTS for feeder in feeders}
        self.assertLessEqual(
            wanted,
            {(it["schedule"], it["key"]) for it in listed(self.at_leader)["firing"]},
        )
        for at in (at_alertmanager, at_broker):
            self.assertLessEqual(wanted, set(at()))

    def assert_no_false_all_clear(self) -> None:
        messages = [
            json.loads(it) for it in (ROOT / "messages.log").read_text().splitlines()
        ]
        ends = [it for it in messages if it["key"] and not it["firing"]]
        self.assertEqual(
            [
                it
                for it in ends
                if self.town.truth[unix(it["window"]), it["key"]] > RATING_KW
            ],
            [],
        )
        # Alertmanager's end does not name its window, but each has its twin at the broker.
        resolved = {
            (it["labels"]["schedule"], it["labels"]["key"], it["labels"]["since"])
            for it in notices
            if it["status"] == "resolved"
            and "key" in it["labels"]
            and "xorcast_unknown" not in it["annotations"]
        }
        for topic in {it[:2] for it in resolved}:
            twins = [it for it in ends if (it["schedule"], it["key"]) == topic]
            self.assertLessEqual(
                len([it for it in resolved if it[:2] == topic]), len(twins), resolved
            )

    def late_weather(self, own: str, *_: str) -> None:
        self.issue_weather(1)
        self.step((self.weather_end - self.window) // WINDOW_S - 2)
        self.overload(own)
        self.town.large[own].kw = 2
        for _step in range(12):
            self.step(has_weather=False)
            if ("overload", own) not in at_alertmanager():
                break
        self.at_receivers(own, ["heat"])
        self.relieve(own)

    def dead_box_and_reboot(
        self, dead: str, other: str, rebooting: str, *_: str
    ) -> None:
        box = node(BOXES[dead])["name"]
        self.overload(dead, other, rebooting)
        self.town.down = {dead, rebooting}
        xorcast(f"cluster fault kill {box}")
        self.assert_held(dead, rebooting)
        self.town.down = {dead}
        self.relieve(other, rebooting)
        self.at_receivers(dead, ALERTS)
        xorcast(f"cluster fault restart {box}")
        self.town.down = set()
        self.relieve(dead)

    def dead_box_and_late_collector(self, dead: str, late: str, *_: str) -> None:
        box = node(BOXES[dead])["name"]
        self.overload(dead, late)
        self.town.down, self.town.late[late] = {dead}, []
        xorcast(f"cluster fault kill {box}")
        self.assert_held(dead, late)
        self.town.catch_up(late)
        self.relieve(late)
        self.at_receivers(dead, ALERTS)
        xorcast(f"cluster fault restart {box}")
        self.town.down = set()
        self.relieve(dead)

    def switch_correction_and_late_collector(
        self, own: str, other: str, late: str, *_: str
    ) -> None:
        meter = self.town.large[own]
        meter.feeder = other
        self.overload(own, late)
        meter.is_silent = True
        self.town.late[late] = []
        (text,) = self.town.files[self.window, other].values()
        lines = text.splitlines(keepends=True)[1:20]
        self.town.send(self.window, other, [it.replace(",0,", ",1,") for it in lines])
        self.assert_held(other, late)
        meter.is_silent = False
        self.town.catch_up(late)
        self.relieve(own, late)
        meter.feeder = own

    def cut(self, *feeders: str) -> None:
        leaders = leader() // 3
        own = next(it for it in feeders if BOXES[it] // 3 != leaders)
        segment = BOXES[own] // 3
        other = next(it for it in feeders if BOXES[it] // 3 != segment)
        self.overload(other)
        self.town.large[other].kw = 2
        self.at_leader = f"--node {node(BOXES[other])['name']}"
        self.cut_segment = segment
        xorcast(f"cluster fault isolate {segment}")

        def has_raised() -> bool:
            """An island judges by the clock, so the readings must keep up with that."""
            while self.window < open_window() - WINDOW_S:
                self.town.large[own].kw = (
                    88 if self.window >= open_window() - 2 * WINDOW_S else 2
                )
                self.send_next()
            return all(("overload", own) in at() for at in (at_alertmanager, at_broker))

        eventually(has_raised)
        self.town.large[own].kw = 2
        self.step()
        xorcast(f"cluster fault rejoin {segment}")
        self.at_leader, self.cut_segment = "", None
        self.relieve(own, other)

    def restore(self, own: str, *_: str) -> None:
        self.overload(own)
        self.town.large[own].is_silent = True
        xorcast("backup --to copy --plain --with-input")
        xorcast("cluster down")
        shutil.rmtree(ROOT / "c")
        self.start_grid()
        xorcast("restore --from copy")
        shutil.rmtree(ROOT / "copy")
        self.set_receivers()
        self.town.list_meters()
        self.weather_end = self.window
        xorcast("confirm --all")
        self.assert_held(own)
        self.town.large[own].is_silent = False
        self.relieve(own)

    def test_no_overload_is_missed_no_all_clear_is_false_and_no_warning_is_stuck(
        self,
    ) -> None:
        events: list[Callable[..., None]] = [
            self.cut,
            self.late_weather,
            self.dead_box_and_reboot,
            self.dead_box_and_late_collector,
            self.switch_correction_and_late_collector,
            self.restore,
        ]
        windows = int(os.environ.get("WINDOWS", "0"))
        events = self.random.sample(2 * events, 2 * len(events)) if windows else events
        first = self.window
        for done, event in enumerate(events, 1):
            while len(calm := sorted(BOXES.keys() - self.firing())) < 4:
                self.step()
            feeders, began = self.random.sample(calm, 4), time.time()
            event(*feeders)
            self.step(
                max(
                    0, done * windows // len(events) - (self.window - first) // WINDOW_S
                )
            )
            self.assert_no_false_all_clear()
            print(
                f"{event.__name__} of {feeders}: {time.time() - began:.0f} s, until window {(self.window - first) // WINDOW_S}",
                flush=True,
            )
        for at in (at_alertmanager, at_broker):
            self.assertEqual({key for _, key in at()}, self.firing())


if __name__ == "__main__":
    unittest.main()
