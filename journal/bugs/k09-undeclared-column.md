# A column was dropped without a word, and could not be brought back

**Found by.** An independent tester (a model). Also found as `known-k9-undeclared-column`.

**How it showed.** A collector sent a column before the table had it. Nothing said so, and after `table alter` the same file counted as a repeat.

**Cause.** Other columns are ignored by design, and a file is known by its bytes.

**Fix.** `ingest` and the API name the columns that were not stored. For a spool, the box logs them and `doctor` names them. A file that has an added
column is sent to the log as `Intake::Reread` first, which replaces its listings from before the last `table alter`.

**Test.** `crates/xorcast/tests/processes/spool/columns.rs`.

**Cost.** Each file's header is read twice. A file with an optional column takes one more log entry, and is stored anew if it is pushed again.
