"""DuckDB's answer to a job, from the collectors' own record of the files that the job says it read."""

import tempfile
from pathlib import Path

import duckdb

from check.common.product import Json, sha256
from check.common.readings import TABLE
from check.service.promises import starts_of
from check.standing import workload


class Answers:
    def __init__(self, files: list[Json], lookups: list[str], boxes: list[str], window_s: int) -> None:
        self.folder = tempfile.TemporaryDirectory()
        self.scratch, self.window_s = Path(self.folder.name) / "scratch.csv", window_s
        self.database = duckdb.connect(config={"threads": 4})
        self.database.execute(f"CREATE TABLE written ({workload.COLUMNS}); CREATE SCHEMA results")
        self.database.execute(f"CREATE TABLE versions ({workload.LOOKUP_COLUMNS}, version VARCHAR)")
        with self.scratch.open("wb") as rows:
            rows.writelines(workload.content_of(file).partition(b"\n")[2] for file in files)
        self.database.execute(f"COPY written FROM '{self.scratch}' (AUTO_DETECT false, HEADER false)")
        for name in lookups:
            self.scratch.write_bytes(workload.lookup_of(name, boxes))
            self.database.execute("INSERT INTO versions SELECT *, ? FROM read_csv(?)", [name, str(self.scratch)])
        self.known: dict[str, tuple[str, str]] = {}
        """For each question, the table that has the answer, and the digest of its CSV."""

    def digest(self, job: str, jobs: dict[str, Json]) -> str:
        """Each of `jobs` has the `tables` that it pinned."""
        return self.answer(job, jobs)[1]

    def answer(self, name: str, jobs: dict[str, Json]) -> tuple[str, str]:
        job = jobs[name]
        views = [self.view(table, listed, job, jobs) for table, listed in job["tables"].items()]
        if (question := ";".join([*views, job["sql"]])) not in self.known:
            table = f"answer_{len(self.known)}"
            self.database.execute(";".join([*views, f"CREATE TABLE {table} AS {job['sql']}"]))
            self.database.table(table).write_csv(str(self.scratch), timestamp_format="%Y-%m-%dT%H:%M:%SZ")
            self.known[question] = table, sha256(self.scratch.read_bytes())
        return self.known[question]

    def view(self, table: str, listed: list[str] | list[tuple[str, int]], job: Json, jobs: dict[str, Json]) -> str:
        names = sorted(it if isinstance(it, str) else it[0] for it in listed)
        if table == TABLE:
            (start,) = starts_of(job)
            bounds = f"ts >= make_timestamp({start}000000) AND ts < make_timestamp({start + self.window_s}000000)"
            rows = f"FROM written WHERE {bounds} AND file IN {(*names, '', '')}"
        elif table == "meters":
            rows = f"SELECT meter_id, tariff FROM versions WHERE version IN {(*names, '', '')}"
        elif not names:
            some = next(name for name, it in jobs.items() if it["schedule"] == "load")
            return f"{self.view(table, [some], job, jobs)} LIMIT 0"
        else:
            # A job by hand reads one result. `outdated_is_provisional` judges whether it was right to doubt it.
            is_doubted = job["provisional"] and not job["schedule"]
            rows = " UNION ALL ".join(
                f"SELECT *, make_timestamp({starts_of(jobs[it])[0]}000000) AS window_start,"
                f" {jobs[it]['provisional'] or is_doubted} AS provisional FROM {self.answer(it, jobs)[0]}"
                for it in names
            )
        return f"CREATE OR REPLACE VIEW {table} AS {rows}"
