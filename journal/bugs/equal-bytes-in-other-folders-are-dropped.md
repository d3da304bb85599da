# Equal bytes under other `name=value` folders were taken for a repeat

**Found by.** Reading the code.

**How it showed.** In a table with a key, `/v1/ingest` acknowledged `k=a/r.csv` and `k=b/r.csv`, and stored one.

**Cause.** A file that goes by time is known by its bytes, but its folders are part of its rows.

**Fix.** The second is refused. `load` tells such files apart. A lookup table's files under other folders are a new version, where they were taken for the current one.

**Test.** `spool::resending::equal_bytes_under_folders_that_give_other_values_are_not_taken_for_a_repeat` of the process tests.

**Cost.** One more read of the log for each such file.
