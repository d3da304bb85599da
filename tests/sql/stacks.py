"""Queries that stack steps, so that a planner is tempted to carry keys, orders, constants and names from one to the next.

Each step reads and gives the integer columns x, y and z.
"""

import random

COLUMNS = ["x", "y", "z"]
PATTERNS = [r"a\\1", r"^a\\", r"\\1$", "a_1", "^a%", r"^a\\1$", "a1|A2", ".*", "^$"]
WIDTHS = ["'300'", "('300')", "('3' || '00')", "'5 minutes'", "('7200')"]


class Stacks:
    def __init__(self, rng: random.Random) -> None:
        self.rng = rng

    def pick(self, *options: str) -> str:
        return self.rng.choice(options)

    def columns(self) -> list[str]:
        """Mostly in one order, so that steps share their keys."""
        return COLUMNS if self.rng.random() < 0.6 else self.rng.sample(COLUMNS, 3)

    def order(self, keys: list[str]) -> str:
        ways = ["", "", "", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"]
        return ", ".join(key + self.pick(*ways) for key in keys)

    def table(self) -> str:
        return self.pick(
            "SELECT i AS x, j::BIGINT AS y, hour(ts)::BIGINT AS z FROM a",
            "SELECT i AS x, hour(ts)::BIGINT % 3 AS y, j::BIGINT AS z FROM b",
            "SELECT i AS x, max(j)::BIGINT AS y, count(*) AS z FROM b GROUP BY i",
            "SELECT * FROM (VALUES (1, 2, 3), (1, 3, 2), (1, 0, NULL), (0, 1, 1)) v (x, y, z)",
            "SELECT n AS x, 1 AS y, 2 - n AS z FROM range(3) v (n)",
        )

    def value(self, column: str) -> str:
        time = f"TIMESTAMP '2027-01-30 12:00:00' + {column} % 50 * INTERVAL '7 hours'"
        point = self.pick(r"'a\'", "'a'", r"'A\'", "'a_'")
        return self.pick(
            column,
            f"-{column}",
            f"{column} % 2",
            f"coalesce({column}, 1)",
            f"abs({column} - 2)",
            f"({column}::DOUBLE {self.pick('+', '%', '*')} {self.pick('2', '-2')})::BIGINT",
            f"(TRY_CAST({column} * 100 AS TINYINT) > 0)::BIGINT",
            f"hour({time} + INTERVAL '1 month')::BIGINT",
            f"hour(time_bucket({self.pick(*WIDTHS)}::INTERVAL, {time}))::BIGINT",
            f"hour(time_bucket({self.pick(*WIDTHS[:2])}, {time}))::BIGINT",
            f"(({point} || {column}) {self.pick('~', '!~', '~*')} '{self.pick(*PATTERNS)}')::BIGINT",
        )

    def select(self, rows: str) -> str:
        p, q, r = self.columns()
        return self.pick(
            f"SELECT {self.value(p)} AS x, {self.value(q)} AS y, {r} AS z FROM ({rows}) s",
            f"SELECT {p} AS x, 1 AS y, {self.value(p)} AS z FROM ({rows}) s",
            f"SELECT * FROM ({rows}) s WHERE {p} {self.pick('= 1', f'= {q}', '> 99', 'IS NULL', '< 3')}",
        )

    def first_rows(self, rows: str) -> str:
        limit = self.pick("2", "4", "50", "50", "3 OFFSET 1")
        return f"SELECT * FROM ({rows}) s ORDER BY {self.order(self.columns())} LIMIT {limit}"

    def group(self, rows: str) -> str:
        p, q, r = self.columns()
        total = self.pick(
            "count(*)", f"sum({r})::BIGINT", f"max({r})", f"count(DISTINCT {r})"
        )
        return self.pick(
            f"SELECT {p} AS x, {q} AS y, {total} AS z FROM ({rows}) s GROUP BY 1, 2",
            f"SELECT {p} AS x, {self.value(q)} AS y, {total} AS z FROM ({rows}) s GROUP BY 1, 2",
            f"SELECT {p} AS x, min({q}) AS y, {total} AS z FROM ({rows}) s GROUP BY 1",
            f"SELECT {p} AS x, {q} AS y, {total} AS z FROM ({rows}) s GROUP BY {self.pick('ROLLUP', 'CUBE')} (s.{p}, s.{q})",
            f"SELECT count({p}) AS x, sum({q})::BIGINT AS y, {total} AS z FROM ({rows}) s",
            f"SELECT x, 1 AS y, x AS z FROM (SELECT DISTINCT {p} AS x FROM ({rows}) s) s",
            f"SELECT DISTINCT * FROM ({rows}) s",
            f"SELECT DISTINCT ON ({p}) x, y, z FROM ({rows}) s ORDER BY {self.order([p, q, r])}",
        )

    def window(self, rows: str) -> str:
        p, q, r = self.columns()
        total = self.pick("count", "sum", "max", "min") + f"({self.pick(p, r)})"
        frame = self.pick(
            "1 PRECEDING AND CURRENT ROW",
            "UNBOUNDED PRECEDING AND CURRENT ROW",
            "CURRENT ROW AND UNBOUNDED FOLLOWING",
        )
        call = self.pick(
            f"{total} OVER (ORDER BY {self.order([p])})",
            f"{total} OVER (PARTITION BY {p})",
            f"{total} OVER (PARTITION BY {p} ORDER BY {self.order([q])})",
            f"{total} OVER (ORDER BY {self.order([p, q, r])} ROWS BETWEEN {frame})",
            f"rank() OVER (ORDER BY {self.order([p, q, r])})",
            f"rank() OVER (ORDER BY {self.order([self.value(p), q])})",
        )
        x, y, z = self.columns()
        return f"SELECT x, y, z FROM (SELECT {p} AS {x}, {q} AS {y}, ({call})::BIGINT AS {z} FROM ({rows}) s) s"

    def join(self, rows: str) -> str:
        sides = self.rng.sample([rows, self.stack(self.rng.randrange(2))], 2)
        kind = self.pick("", "", "LEFT", "RIGHT", "FULL")
        on = self.pick(
            "s.x = t.x",
            "s.x = t.x",
            "s.y = t.z",
            "s.x < t.x",
            "s.x IS NOT DISTINCT FROM t.x",
        )
        y, z = self.pick("s.y", "t.y", "t.x"), self.pick("s.z", "t.z", "t.y")
        return f"SELECT s.x, {y} AS y, {z} AS z FROM ({sides[0]}) s {kind} JOIN ({sides[1]}) t ON {on}"

    def correlated(self, rows: str) -> str:
        """Inner tables and columns have the names of outer ones, and of each other."""
        other, no = self.table(), self.pick("", "NOT ")
        inner = self.pick(
            f"SELECT t.y FROM ({other}) t WHERE t.x = s.x",
            f"SELECT t.z AS y FROM ({other}) t WHERE t.y = s.x",
            f"SELECT t.y + 1 AS y FROM ({other}) t WHERE t.y = s.x",
            f"SELECT t.y FROM ({other}) t, ({other}) u WHERE t.x = s.x AND u.x = s.x + 1",
            f"SELECT u.y FROM (SELECT * FROM ({other}) t WHERE t.x = s.x) u, ({other}) t",
            f"SELECT u.x AS y FROM (SELECT t.z AS x FROM ({other}) t WHERE t.x = s.x) u",
        )
        lateral = f"{self.pick('', 'LEFT')} JOIN LATERAL ({inner}) l ON t.y {self.pick('=', '<')} l.y"
        return self.pick(
            f"SELECT * FROM ({rows}) s WHERE {no}EXISTS ({inner})",
            f"SELECT * FROM ({rows}) s WHERE y {no}IN ({inner})",
            f"SELECT x, y, (SELECT {self.pick('count(*)', 'max(l.y)')} FROM ({inner}) l) AS z FROM ({rows}) s",
            f"SELECT s.x, t.y, l.y AS z FROM ({rows}) s JOIN ({other}) t ON s.x = t.x {lateral}",
        )

    def combine(self, rows: str) -> str:
        operator = self.pick(
            "UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT ALL"
        )
        wide = f"SELECT x::BIGINT AS x, y::BIGINT AS y, z::BIGINT AS z FROM ({rows}) s"
        name = f"r{len(rows)}"
        turns = self.pick(
            f"UNION SELECT y, z, x FROM {name}",
            f"UNION ALL SELECT y, z, x FROM {name} WHERE x < y",
        )
        return self.pick(
            f"({rows}) {operator} ({self.stack(1)})",
            f"SELECT x, unnest([y, z]) AS y, z FROM ({rows}) s",
            f"WITH RECURSIVE {name} AS ({wide} {turns}) SELECT * FROM {name}",
        )

    def stack(self, height: int) -> str:
        steps = [self.select, self.first_rows, self.group, self.window, self.join] * 2
        rows = self.table()
        for step in self.rng.choices([*steps, self.correlated, self.combine], k=height):
            rows = step(rows)
        return rows

    def query(self) -> str:
        return self.stack(self.rng.randint(2, 5))
