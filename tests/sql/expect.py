#!/usr/bin/env python3
"""Writes the corpus's tables, and fills in each query's expected output from DuckDB.

A corpus file is a list of cases:

    -- case: its name
    the query
    -- duckdb:
    the same query for DuckDB, where it must be told how to break ties (optional)
    ----
    the output

Run this after adding or changing a query. It needs the duckdb and pytz packages.
"""

import math
import random
import re
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import duckdb

HERE = Path(__file__).parent
START = datetime(2027, 1, 5, 10, 15, tzinfo=UTC)
METERS = 24
FEEDERS = 6

Row = list[object]


def readings(rng: random.Random) -> Iterator[Row]:
    """Three minutes from meters that report at different rates, with duplicates, corrections and gaps."""
    for meter in range(METERS):
        feeder = min(rng.randrange(FEEDERS), rng.randrange(FEEDERS))
        for second in range(meter % 3, 180, rng.choice([1, 2, 5, 10])):
            for rev in rng.choices([[0], [0, 0], [0, 1]], [30, 1, 1])[0]:
                kw, kvar = (
                    Decimal(rng.randrange(-200, top)).scaleb(-3) for top in (4000, 900)
                )
                volts = Decimal(rng.randrange(2250, 2550)).scaleb(-1)
                values = [
                    None if rng.random() < 0.02 else value
                    for value in (kw, kvar, volts)
                ]
                moved = rev == 1 and rng.random() < 0.2
                yield [
                    START + timedelta(seconds=second),
                    f"M{meter:02}",
                    f"F{feeder + moved}",
                    rev,
                    *values,
                ]


def meters(rng: random.Random) -> Iterator[Row]:
    """Some meters are missing, and some never report."""
    for meter in range(3, METERS + 4):
        tariff = rng.choice(["home", "home", "shop", "Farm, large", None])
        installed = date(2020, 1, 1) + timedelta(days=rng.randrange(2000))
        yield [
            f"M{meter:02}",
            f"F{rng.randrange(FEEDERS + 1)}",
            tariff,
            installed,
            rng.random() < 0.3,
        ]


def feeders(rng: random.Random) -> Iterator[Row]:
    for feeder in range(FEEDERS + 2):
        parent = f"F{(feeder - 1) // 2}" if feeder else None
        yield [
            f"F{feeder}",
            parent,
            rng.choice(["north", "south", "Öst"]),
            Decimal(rng.randrange(20, 200)).scaleb(-1),
        ]


def samples(rng: random.Random) -> Iterator[Row]:
    """The floats are multiples of 1/8, so that DuckDB's sums of them are exact too."""
    for index in range(120):
        odd = rng.choice([0.0, -0.0, math.nan, math.inf, 1.5, -2.25, None])
        words = rng.choice(["alpha", "Beta", 'say "hi"', "a,b", "é", "12", None])
        yield [
            index,
            rng.choice([1, 2, 3, None]),
            rng.randrange(-800, 800) / 8,
            odd,
            rng.randrange(-(10**15), 10**15),
            words,
        ]


def registers(rng: random.Random) -> Iterator[Row]:
    """Hourly energy over both changes of the clocks, from registers that reset or read zero for a moment."""
    for meter in range(3):
        wh = rng.randrange(10**6)
        for first in (
            datetime(2026, 3, 28, tzinfo=UTC),
            datetime(2026, 10, 24, tzinfo=UTC),
        ):
            for hour in range(72):
                wh = (
                    rng.randrange(50)
                    if rng.random() < 0.01
                    else wh + rng.randrange(100, 900)
                )
                yield [
                    first + timedelta(hours=hour),
                    f"M{meter:02}",
                    0 if rng.random() < 0.03 else wh,
                ]


def text(value: object) -> str:
    """A value as xorcast prints it."""
    match value:
        case None:
            return ""
        case Decimal():
            return f"{value:f}"
        case datetime():
            utc = value.astimezone(UTC) if value.tzinfo else value
            return utc.replace(tzinfo=None).isoformat() + "Z"
        case _:
            return str(value)


def cell(value: object) -> str:
    """Empty text has quotes, which tell it from NULL."""
    plain = text(value)
    if value == "" or re.search('[,"\r\n]', plain):
        return '"' + plain.replace('"', '""') + '"'
    return plain


def as_csv(header: list[str], rows: list[Row]) -> str:
    lines = [",".join(map(cell, header)), *(",".join(map(cell, row)) for row in rows)]
    return "".join((line or '""') + "\n" for line in lines)


def load(db: duckdb.DuckDBPyConnection) -> None:
    for table in (readings, meters, feeders, samples, registers):
        name = table.__name__
        db.execute(
            re.sub(r"WITH \(.*\)", "", (HERE / "tables" / f"{name}.sql").read_text())
        )
        path = HERE / "tables" / f"{name}.csv"
        path.write_text(
            as_csv(db.table(name).columns, list(table(random.Random(name))))
        )
        db.execute(f"COPY {name} FROM '{path}' (HEADER)")
    # As xorcast reads them.
    db.execute("UPDATE samples SET odd = NULL WHERE isnan(odd)")


def expected(db: duckdb.DuckDBPyConnection, case: str) -> str:
    query = case.split("-- duckdb:\n")[-1]
    result = db.sql(query)
    header = result.columns
    if not re.search(r"^ORDER BY", query, re.MULTILINE):
        result = db.sql(f"SELECT * FROM ({query}) ORDER BY ALL")
    return as_csv(
        header,
        [
            [v + 0.0 if isinstance(v, float) else v for v in row]
            for row in result.fetchall()
        ],
    )


def main() -> None:
    db = duckdb.connect()
    db.execute("SET TimeZone = 'UTC'")
    load(db)
    for path in sorted(HERE.glob("*.test")):
        cases = [
            "-- case: " + case.split("----\n")[0].strip() + "\n"
            for case in path.read_text().split("-- case: ")[1:]
        ]
        path.write_text(
            "\n".join(f"{case}----\n{expected(db, case)}" for case in cases)
        )


if __name__ == "__main__":
    main()
