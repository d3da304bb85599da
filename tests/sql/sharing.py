"""Queries whose steps have overlapping keys, so that the planner shuffles once by what they share.

Each step reads and gives a name k, a number i, a time ts and a value v.
"""

import random
from collections.abc import Sequence

TIMES = [
    "ts",
    "date_trunc('hour', ts)",
    "date_trunc('day', ts)",
    "time_bucket(INTERVAL '2 hours', ts)",
    "time_bucket(INTERVAL '3 hours', ts)",
    "time_bucket(INTERVAL '7 hours', ts)",
]


class Sharing:
    def __init__(
        self, rng: random.Random, source: str = "a", times: Sequence[str] = TIMES
    ) -> None:
        self.rng, self.source, self.times = rng, source, times

    def pick(self, *options: str) -> str:
        return self.rng.choice(options)

    def parts(self) -> tuple[str, str, str]:
        name = self.pick("k", "k", "k", "upper(k)", "nullif(k, 'a')")
        return name, self.pick("i", "i", "i % 2"), self.pick(*self.times)

    def key(self) -> str:
        shape = self.pick("{0}, {2}", "{0}, {1}", "{0}, {1}, {2}", "{1}, {2}", "{0}")
        return shape.format(*self.parts())

    def total(self) -> str:
        return self.pick(
            "count(*)", "sum(v)", "max(v)", "count(DISTINCT v)", "quantile_disc(v, 0.5)"
        )

    def window(self, rows: str) -> str:
        over = f"OVER (PARTITION BY {self.key()}"
        call = self.pick(
            f"{self.total()} {over})",
            f"rank() {over} ORDER BY v DESC)",
            f"lag(v) {over} ORDER BY ts, i, k, v)",
            f"sum(v) {over} ORDER BY ts, i, k, v ROWS 1 PRECEDING)",
            f"count(*) {over} ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING)",
        )
        return f"SELECT k, i, ts, ({call})::BIGINT AS v FROM ({rows}) s"

    def latest(self, rows: str) -> str:
        place = f"row_number() OVER (PARTITION BY {self.key()} ORDER BY v, i, ts, k)"
        return f"SELECT * FROM ({rows}) s QUALIFY {place} = 1"

    def group(self, rows: str) -> str:
        name, number, time = self.parts()
        columns, groups = self.rng.choice(
            [
                ("k, i, ts", "k, i, ts"),
                ("k, i, max(ts) AS ts", "k, i"),
                ("k, min(i) AS i, ts", "k, ts"),
                ("k, i, ts", "k, ROLLUP (i, ts)"),
                ("k, i, ts", "ROLLUP (k, i, ts)"),
            ]
        )
        rows = f"SELECT {name} AS k, {number} AS i, {time} AS ts, v FROM ({rows}) s"
        total = f"({self.total()})::BIGINT AS v"
        return f"SELECT {columns}, {total} FROM ({rows}) s GROUP BY {groups}"

    def self_join(self, rows: str) -> str:
        kind, side = self.pick("", "LEFT", "RIGHT", "FULL"), self.pick("l", "r")
        equal = self.pick("=", "=", "IS NOT DISTINCT FROM")
        on = self.pick("l.i = r.i", "l.ts = r.ts + INTERVAL '1 hour'", "l.ts = r.ts")
        join = f"({rows}) l {kind} JOIN ({rows}) r ON (l.k {equal} r.k) AND {on}"
        return f"SELECT {side}.k, {side}.i, l.ts, r.v FROM {join}"

    def rows(self) -> str:
        steps = [self.window, self.group] * 3 + [self.latest, self.self_join]
        rows = f"SELECT k, i, ts, j::BIGINT AS v FROM {self.source}"
        for step in self.rng.choices(steps, k=self.rng.randint(2, 4)):
            rows = step(rows)
        return rows

    def query(self) -> str:
        return f"SELECT k, i, hour(ts) + 100 * month(ts) AS t, v FROM ({self.rows()}) s"
