# Windows that failed on a lookup table never ran once it was mended

**Found by.** An independent tester (a model).

**How it showed.** A rating of 0 failed three windows. With the right table loaded, they had no further job.

**Cause.** A failed window ran again for other SQL or other readings, but not for another lookup version.

**Fix.** One function says whether a job has the SQL and the versions that a first job would get now. The scheduler and `doctor` both ask it.

**Test.** `a_window_that_failed_on_a_lookup_table_runs_once_that_is_mended` in `crates/xorcast/tests/processes/spool/giving_up.rs`.

**Cost.** None.
