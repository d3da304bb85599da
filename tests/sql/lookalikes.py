"""Queries with parts that a planner is tempted to take for one another, or for needless."""

import random

UNITS = ["us", "ms", "s", "sec", "second", "min", "minute", "h", "day"]


class Lookalikes:
    def __init__(self, rng: random.Random) -> None:
        self.rng = rng

    def pick(self, *options: str) -> str:
        return self.rng.choice(options)

    def distinct_above_distinct(self) -> str:
        once = self.pick(
            "SELECT DISTINCT k FROM a",
            "SELECT k FROM a UNION SELECT k FROM b",
            "SELECT k FROM a INTERSECT SELECT k FROM b",
            "SELECT k FROM (SELECT DISTINCT k, i FROM b) GROUP BY k",
            "SELECT DISTINCT ON (k) k FROM a",
        )
        join, other = self.pick("", "LEFT", "RIGHT"), self.pick("ts", "i", "j, d")
        rows = f"SELECT o.k FROM ({once}) o {join} JOIN a ON o.k = a.k GROUP BY o.k, {other}"
        return self.pick(
            rows.replace("SELECT", "SELECT DISTINCT", 1),
            f"{rows} EXCEPT SELECT k FROM b WHERE i = 3",
            f"{rows} INTERSECT SELECT k FROM b",
            f"SELECT k, count(*) AS n FROM ({rows}) GROUP BY k",
            f"SELECT k, (SELECT count(*) FROM b WHERE b.k <> t.k) AS n FROM ({rows}) t",
        )

    def alike_values(self) -> str:
        one, other = self.rng.sample(
            self.rng.choice(
                [
                    ["d", "d::INTEGER", "d::VARCHAR"],
                    ["(i + j) * 2", "i + j * 2", "i + (j * 2)"],
                    ["-(i - j)", "-i - j"],
                    ["i - (j - 1)", "i - j - 1"],
                ]
            ),
            2,
        )
        return self.pick(
            f"SELECT unnest([{one}]) AS x, unnest([{other}]) AS y FROM a",
            f"SELECT max({one}) AS x, max({other}) AS y FROM a GROUP BY k",
            f"SELECT k, max({one}) AS x FROM a GROUP BY k ORDER BY max({other}), k LIMIT 1",
            f"SELECT {one} AS x, count(*) AS n FROM a GROUP BY {one}, {other} ORDER BY {other} DESC, 1 LIMIT 2",
            f"SELECT max({one}) OVER (PARTITION BY k) AS x, max({other}) OVER (PARTITION BY k) AS y FROM a",
        )

    def alike_series(self) -> str:
        name = self.pick("range", "generate_series")
        one, other = (
            f"(SELECT * FROM {name}({it}, 3))" for it in self.rng.sample(range(4), 2)
        )
        return f"SELECT count(*) FILTER (WHERE i IN {one}) AS x, count(*) FILTER (WHERE i IN {other}) AS y FROM a"

    def units(self) -> str:
        time = f"date_trunc('{self.pick(*UNITS)}', ts)"
        return (
            f"SELECT k, count(*) OVER (PARTITION BY date_trunc('{self.pick(*UNITS)}', ts) ORDER BY ts) AS n "
            f"FROM (SELECT k, ts + i * INTERVAL '20 seconds' AS ts FROM a) WHERE {time} = ts"
        )

    def query(self) -> str:
        often = [self.distinct_above_distinct, self.alike_values] * 3
        return self.rng.choice([*often, self.alike_series, self.units])()
