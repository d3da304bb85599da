"""The right answer to a query. The reference run shares the product's SQL engine, so DuckDB must agree with it."""

from pathlib import Path

import duckdb

from check.common.product import Command, require
from check.common.readings import SCHEMA, TABLE


def by_duckdb(input_dir: Path, sql: str, output: Path) -> bytes:
    with duckdb.connect(config={"threads": 2}) as database:
        database.execute(SCHEMA)
        columns = {name: kind for name, kind, *_ in database.execute(f"DESCRIBE {TABLE}").fetchall()}
        files = [str(path) for path in input_dir.rglob("*") if path.is_file()]
        load = f"INSERT INTO {TABLE} FROM read_csv(?, columns = ?, header = true, auto_detect = false)"
        database.execute(load, [files, columns])
        database.sql(sql).write_csv(str(output), timestamp_format="%Y-%m-%dT%H:%M:%SZ")
    return output.read_bytes()


def reference(program: Path, input_dir: Path, sql: str, work: Path) -> bytes:
    (work / "schema.sql").write_text(SCHEMA)
    (work / "reference.sql").write_text(sql)
    files = ["--schema", work / "schema.sql", "--sql", work / "reference.sql", "--output", work / "reference.csv"]
    Command([program, "reference", "--input", input_dir, *files]).succeed()
    answer = (work / "reference.csv").read_bytes()
    require(answer == by_duckdb(input_dir, sql, work / "duckdb.csv"), f"the reference run and DuckDB DIFFER on {sql}")
    return answer
