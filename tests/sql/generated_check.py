#!/usr/bin/env python3
"""Generated queries with subqueries, NULLs, zones and nested types must agree with DuckDB, or be refused.

    generated_check.py target/release/xorcast [FIRST_SEED LAST_SEED]

A seed gives two small tables and a query from each generator, whose answer depends on no order of rows.
"""

import csv
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import duckdb
from lookalikes import Lookalikes
from sharing import Sharing
from stacks import Stacks

COLUMNS = {
    "k": ("VARCHAR", ["a", "b", "c"]),
    "i": ("BIGINT", ["0", "1", "2", "3"]),
    "j": ("INTEGER", ["-1", "0", "1", "24"]),
    "d": ("DECIMAL(5, 1)", ["0.5", "1.0", "9.0", "10.0"]),
    "ts": (
        "TIMESTAMP",
        ["2027-01-05 10:00:00", "2027-01-05 11:00:00", "2027-07-05 23:30:00"],
    ),
}
ZONES = ["'Europe/Paris'", "'America/New_York'", "'UTC'"]
KINDS = ["int", "int", "int", "text", "decimal", "time", "span", "row", "list"]
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
REFUSED = 2
# Refusing everything would agree too.
REFUSED_SHARE_MAX = 0.1


@dataclass(frozen=True)
class Scope:
    """The tables that an expression may name, and how much deeper it may go."""

    own: tuple[str, ...]
    outer: tuple[str, ...] = ()
    depth: int = 2
    subqueries: int = 1

    def deeper(self) -> "Scope":
        return replace(self, depth=self.depth - 1)

    def plain(self) -> "Scope":
        return replace(self, outer=(), subqueries=0, depth=min(self.depth, 1))


class Generator:
    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        self.aliases = 0

    def pick(self, *options: str) -> str:
        return self.rng.choice(options)

    def one_of(self, *makers: Callable[[], str]) -> str:
        return self.rng.choice(makers)()

    def alias(self) -> str:
        self.aliases += 1
        return f"t{self.aliases}"

    def leaf(self, kind: str, scope: Scope) -> str:
        t = self.pick(*scope.own, *scope.own, *scope.outer)
        zone = self.pick(*ZONES)
        return self.pick(
            *{
                "int": [f"{t}.i", f"{t}.i", f"{t}.j", f"({t}.i + 1)", "1"],
                "text": [f"{t}.k", f"{t}.k", "'b'"],
                "decimal": [f"{t}.d", f"{t}.d", "1.0"],
                "time": [
                    f"{t}.ts",
                    f"({t}.ts AT TIME ZONE {zone})",
                    f"(TIMESTAMP '2027-01-05 11:00:00' AT TIME ZONE {zone})",
                ],
                "span": [
                    f"({t}.i * INTERVAL '1 day')",
                    f"({t}.j * INTERVAL '1 hour')",
                    f"({t}.i * INTERVAL '24 hours')",
                ],
                "row": [
                    f"{{'n': {t}.i, 's': {t}.k}}",
                    f"{{'n': {t}.j::BIGINT, 's': 'b'}}",
                ],
                "list": [f"[{t}.i, {t}.j]", f"[{t}.i]", f"[1, {t}.i]"],
            }[kind]
        )

    def value(self, kind: str, scope: Scope) -> str:
        if scope.depth <= 0 or self.rng.random() < 0.55:
            return self.leaf(kind, scope)
        below = scope.deeper()
        part = partial(self.value, kind, below)
        makers = [
            lambda: (
                f"{self.pick('coalesce', 'greatest', 'least', 'nullif')}({part()}, {part()})"
            ),
            lambda: f"CASE WHEN {self.test(below)} THEN {part()} ELSE {part()} END",
            lambda: f"CASE WHEN {self.test(below)} THEN {part()} END",
        ]
        if scope.subqueries:
            makers += [lambda: self.scalar_subquery(kind, scope)] * 3
        return self.one_of(*makers)

    def source(self, scope: Scope) -> tuple[str, Scope]:
        """The FROM and WHERE of a subquery."""
        t = self.alias()
        inner = Scope((t,), scope.own, 1, scope.subqueries - 1)
        o, column = self.pick(*scope.own), self.pick("k", "i")
        link = self.one_of(
            lambda: f"{t}.{column} = {o}.{column}",
            lambda: f"{t}.{column} = {o}.{column} AND {self.test(inner)}",
            lambda: (
                f"{t}.{column} {self.pick('<', '<>', 'IS NOT DISTINCT FROM')} {o}.{column}"
            ),
            lambda: self.test(inner),
        )
        return f"FROM {self.pick('a', 'b')} {t} WHERE {link}", inner

    def aggregate(self, kind: str, scope: Scope) -> str:
        own = replace(scope.plain(), depth=0)
        # An aggregate of constants alone could belong to either query.
        value = f"CASE WHEN {own.own[0]}.j IS DISTINCT FROM 7 THEN {self.value(kind, own)} END"
        if kind == "int" and self.rng.random() < 0.6:
            other = self.value(self.pick(*KINDS), own)
            t = own.own[0]
            return self.pick(
                "count(*)",
                f"count(DISTINCT {other})",
                f"sum({t}.i)::BIGINT",
                f"max({t}.i)",
            )
        return f"{self.pick('min', 'max')}({value})"

    def having(self, scope: Scope) -> str:
        test = f"{self.aggregate('int', scope)} {self.pick(*COMPARISONS)} {self.pick('0', '1', '2')}"
        return self.pick("", "", f" HAVING {test}")

    def scalar_subquery(self, kind: str, scope: Scope) -> str:
        source, inner = self.source(scope)
        order = self.pick("", " DESC", " NULLS FIRST")
        return self.one_of(
            lambda: (
                f"(SELECT {self.aggregate(kind, inner)} {source}{self.having(inner)})"
            ),
            lambda: (
                f"(SELECT {self.value(kind, inner)} AS v {source} ORDER BY v{order} LIMIT 1)"
            ),
        )

    def column_subquery(self, kind: str, scope: Scope) -> str:
        source, inner = self.source(scope)

        def both() -> str:
            sides = [self.column_subquery(kind, scope) for _ in range(2)]
            return f"SELECT v FROM ({sides[0]}) {self.set_operator()} ({sides[1]})"

        return self.one_of(
            lambda: f"SELECT {self.value(kind, inner)} AS v {source}",
            lambda: f"SELECT {self.value(kind, inner.plain())} AS v {source}",
            lambda: f"SELECT DISTINCT {self.value(kind, inner)} AS v {source}",
            lambda: (
                f"SELECT {self.aggregate(kind, inner)} AS v {source}{self.having(inner)}"
            ),
            lambda: (
                f"SELECT {self.aggregate(kind, inner)} AS v {source} GROUP BY {inner.own[0]}.k{self.having(inner)}"
            ),
            lambda: (
                f"SELECT {self.value(kind, inner)} AS v {source} ORDER BY v DESC LIMIT 2"
            ),
            both,
        )

    def set_operator(self) -> str:
        return self.pick("UNION", "INTERSECT", "EXCEPT") + self.pick("", " ALL")

    def test(self, scope: Scope) -> str:
        kind, below = self.pick(*KINDS), scope.deeper()
        part, op = partial(self.value, kind, below), self.pick(*COMPARISONS)
        no = self.pick("", "NOT ")
        makers = [
            lambda: f"{part()} {op} {part()}",
            lambda: f"{part()} {op} {part()}",
            lambda: f"{part()} IS {no}NULL",
            lambda: f"{part()} IS {no}DISTINCT FROM {part()}",
            lambda: f"{part()} {no}IN ({self.leaf(kind, scope)}, {part()})",
            lambda: f"{part()} {no}BETWEEN {part()} AND {part()}",
        ]
        if scope.depth > 0:
            makers += [
                lambda: (
                    f"{no}{self.test(below)} {self.pick('AND', 'OR')} {self.test(below)}"
                )
            ] * 2
        if scope.subqueries:
            rows = partial(self.column_subquery, kind, scope)
            left = partial(self.value, kind, scope.plain())
            makers += [
                lambda: f"{left()} {op} {self.scalar_subquery(kind, scope)}",
                lambda: f"{no}EXISTS ({rows()})",
                lambda: f"{left()} {no}IN ({rows()})",
                lambda: f"{left()} {op} {self.pick('ANY', 'ALL')} ({rows()})",
                lambda: self.row_in(scope),
            ]
        return f"({self.one_of(*makers)})"

    def row_in(self, scope: Scope) -> str:
        t = self.alias()
        kinds = self.rng.choices(["int", "text", "decimal"], k=self.rng.randint(2, 3))
        row, rows = (
            ", ".join(self.leaf(kind, own) for kind in kinds)
            for own in (scope.plain(), Scope((t,)))
        )
        test = self.test(Scope((t,)).plain())
        return (
            f"({row}) {self.pick('', 'NOT ')}IN (SELECT {rows} FROM b {t} WHERE {test})"
        )

    def frame(self) -> str:
        """Over the columns v, n and w. Rows that its order does not tell apart are alike."""
        bounds = ["2 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING"]
        first, last = sorted(self.rng.choices(range(len(bounds)), k=2))
        start = self.pick(bounds[first], "UNBOUNDED PRECEDING")
        end = self.pick(bounds[last], "UNBOUNDED FOLLOWING")
        way = self.pick("", " DESC", " NULLS FIRST")
        order = self.pick(f"n{way}, v, w ROWS", f"n{way} RANGE", f"n{way}, w GROUPS")
        return f"({self.pick('', 'PARTITION BY w')} ORDER BY {order} BETWEEN {start} AND {end})"

    def merging_joins(self, tables: int) -> str:
        """Each table has the column i, and one of its own."""
        if tables == 1:
            t = self.alias()
            return f"(SELECT i, j AS {t}_j FROM {self.pick('a', 'b')}) {t}"
        left = self.rng.randrange(1, tables)
        sides = [self.merging_joins(count) for count in (left, tables - left)]
        join = self.pick("JOIN", "LEFT JOIN")
        return self.pick(
            f"({sides[0]} {join} {sides[1]} USING (i))",
            f"({sides[0]} NATURAL {join} {sides[1]})",
        )

    def tables(self) -> tuple[str, Scope]:
        left, right = self.alias(), self.alias()
        subqueries = self.rng.choice([0, 1, 1, 1, 2])
        alone = Scope((left,), subqueries=subqueries)
        both = replace(alone, own=(left, right))
        if self.rng.random() < 0.6:
            return f"FROM a {left} WHERE {self.pick('true', self.test(alone))}", alone
        kind = self.pick(*KINDS)
        keys = [self.value(kind, Scope((t,)).plain()) for t in both.own]
        on = f"({keys[0]} {self.pick('=', '=', 'IS NOT DISTINCT FROM')} {keys[1]})"
        on += self.pick("", f" AND {self.test(both.plain())}")
        join = self.pick("", "LEFT", "LEFT", "RIGHT", "FULL")
        return (
            f"FROM a {left} {join} JOIN b {right} ON {on} WHERE {self.pick('true', self.test(both))}",
            both,
        )

    def query(self) -> str:
        tables, scope = self.tables()
        kind, t = self.pick(*KINDS), scope.own[0]
        value, plain = (
            partial(self.value, kind, scope),
            partial(self.value, kind, scope.plain()),
        )
        order = self.pick("", " DESC", " NULLS FIRST", " DESC NULLS FIRST")

        def lateral() -> str:
            rows = self.column_subquery(kind, Scope((t,)))
            join = self.pick("", "LEFT")
            return f"SELECT l.v, {t}.i AS n FROM a {t} {join} JOIN LATERAL ({rows}) l ON true"

        def window() -> str:
            call = self.pick("rank()", "dense_rank()", "count(*)")
            key = self.value(self.pick(*KINDS), scope.plain())
            return f"SELECT {plain()} AS v, {call} OVER (PARTITION BY {key} ORDER BY {plain()}{order}) AS n {tables}"

        def columns() -> str:
            number, word = (self.leaf(it, scope.plain()) for it in ("int", "text"))
            return f"(SELECT {plain()} AS v, {number} AS n, {word} AS w {tables}) r"

        def summary() -> str:
            distinct = self.pick("", "DISTINCT ")
            return self.pick(
                f"count({distinct}v)",
                f"sum({distinct}n)",
                f"quantile_disc({distinct}n, 0.5)",
                "count(DISTINCT n) FILTER (WHERE w <> 'a')",
            )

        def framed() -> str:
            best = self.pick("min(v)", "max(v)")
            return f"SELECT {best} OVER {self.frame()} AS v, NULL AS n FROM {columns()} UNION ALL SELECT NULL, {summary()} OVER {self.frame()} FROM {columns()}"

        def grouping_sets() -> str:
            sets = self.pick("ROLLUP (n, w)", "CUBE (n, w)", "w, ROLLUP (n)")
            having = self.pick("", " HAVING n IS NULL", " HAVING w <> 'a'")
            return f"SELECT max(v) AS v, 4 * {summary()} + grouping(n, w) AS n FROM {columns()} GROUP BY {sets}{having}"

        def in_order_of_subquery() -> str:
            end = self.pick("first", "last")
            return f"SELECT {end}(v) AS v, {end}(n) AS n FROM (SELECT * FROM {columns()} ORDER BY n{order}, v DESC) GROUP BY w"

        def as_text() -> str:
            shown = self.value(self.pick("int", "text", "span", "row"), scope.plain())
            return f"SELECT {plain()} AS v, [{shown}]::VARCHAR || array_to_string([{t}.ts, NULL], '/') AS n {tables}"

        def merged() -> str:
            joins = self.merging_joins(self.rng.randint(2, 5))
            return f"SELECT {plain()} AS v, (SELECT sum(i) + count(*) FROM {joins}) AS n {tables}"

        inner = self.one_of(
            lambda: f"SELECT {value()} AS v, {t}.i AS n {tables}",
            lambda: f"SELECT {plain()} AS v, {self.test(scope)}::INTEGER AS n {tables}",
            lambda: (
                f"SELECT v, count(*) AS n FROM (SELECT {value()} AS v {tables}) GROUP BY v"
            ),
            lambda: (
                f"SELECT {self.aggregate(kind, scope)} AS v, count(*) AS n {tables} GROUP BY {t}.k{self.having(scope)}"
            ),
            lambda: f"SELECT {value()} AS v, 1 AS n {tables} ORDER BY v{order} LIMIT 3",
            lambda: (
                f"SELECT {plain()} AS v, 1 AS n {tables} {self.set_operator()} SELECT {plain()}, 1 {tables}"
            ),
            lateral,
            window,
            framed,
            grouping_sets,
            in_order_of_subquery,
            as_text,
            merged,
        )
        shown = {
            "time": "epoch(v)::BIGINT",
            "span": "epoch(v)::BIGINT",
            "row": "v IS NULL, v['n'], v['s']",
            "list": "array_length(v), v[1], v[2]",
        }
        return f"SELECT n, {shown.get(kind, 'v')} FROM ({inner}) q"


def write_table(folder: Path, name: str, rng: random.Random) -> list[str]:
    """Returns the arguments that give the table to xorcast."""
    columns = ", ".join(f"{column} {kind}" for column, (kind, _) in COLUMNS.items())
    rows = [
        ",".join(rng.choice([*values, ""]) for _, values in COLUMNS.values())
        for _ in range(rng.randrange(3, 9))
    ]
    schema, data = folder / f"{name}.sql", folder / f"{name}.csv"
    schema.write_text(f"CREATE TABLE {name} ({columns})")
    data.write_text(
        "\n".join([",".join(COLUMNS), *(row for row in rows if row.strip(",")), ""])
    )
    return ["--schema", str(schema), "--input", str(data)]


def duckdb_rows(folder: Path, sql: str) -> list[list[str]]:
    with duckdb.connect(config={"threads": 1}) as db:
        db.execute("SET TimeZone = 'UTC'")
        for name in "ab":
            db.execute((folder / f"{name}.sql").read_text())
            db.execute(f"COPY {name} FROM '{folder / name}.csv' (HEADER)")
        return sorted(
            ["" if cell is None else str(cell) for cell in row]
            for row in db.sql(sql).fetchall()
        )


Kind = type[Generator | Stacks | Sharing | Lookalikes]


def check(program: str, generator: Kind, seed: int) -> tuple[str, str]:
    """The outcome, and what to say of it."""
    rng = random.Random(seed)
    sql = generator(rng).query()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        tables = [word for table in "ab" for word in write_table(folder, table, rng)]
        try:
            expected = duckdb_rows(folder, sql)
        except duckdb.Error as error:
            return "not in DuckDB", f"{sql}\n  {error}"
        query, output = folder / "query.sql", folder / "output.csv"
        query.write_text(sql)
        command = [
            program,
            "reference",
            *tables,
            "--sql",
            str(query),
            "--output",
            str(output),
        ]
        run = subprocess.run(
            command, capture_output=True, text=True, timeout=300, check=False
        )
        if run.returncode:
            return (
                "refused" if run.returncode == REFUSED else "wrong",
                f"{sql}\n  {run.stderr.strip()}",
            )
        rows = sorted(csv.reader(output.read_text().splitlines()[1:]))
    return (
        "right" if rows == expected else "wrong",
        f"{sql}\n  ours   {rows}\n  DuckDB {expected}",
    )


def agrees(program: str, generator: Kind, seeds: range) -> bool:
    with ProcessPoolExecutor(4) as pool:
        results = list(pool.map(partial(check, program, generator), seeds, chunksize=10))
    for seed, (outcome, text) in zip(seeds, results, strict=True):
        if outcome == "wrong":
            print(f"{generator.__name__}, seed {seed}: {text}")
    outcomes = [outcome for outcome, _ in results]
    print({outcome: outcomes.count(outcome) for outcome in sorted(set(outcomes))})
    right_min = (1 - REFUSED_SHARE_MAX) * len(seeds)
    return "wrong" not in outcomes and outcomes.count("right") >= right_min


def main() -> None:
    first, last = map(int, sys.argv[2:] or ["0", "999"])
    seeds = range(first, last + 1)
    verdicts = [agrees(sys.argv[1], it, seeds) for it in (Generator, Stacks)]
    verdicts += [agrees(sys.argv[1], it, seeds[::4]) for it in (Sharing, Lookalikes)]
    if not all(verdicts):
        sys.exit(1)


if __name__ == "__main__":
    main()
