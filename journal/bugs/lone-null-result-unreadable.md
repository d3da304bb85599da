# A NULL in a CSV result of one text column could not be queried

**Found by.** An independent tester (a model).

**How it showed.** A quiet window gave NULL for `max(src)`, and each query of that column in that window then failed. So did results that 0.4.0 had
stored.

**Cause.** Every release writes `""` for NULL and for empty text there. 0.4.0 read both as NULL, and then both were
[refused](k08-empty-text-is-null.md).

**Fix.** A table has no empty text, so the plan of the result's own SQL tells which is meant: NULL if it can make no empty text, and empty text if its
column cannot be NULL. If it may give both, a result from before 0.5.0 is read as NULL, as its manual promised. A later one is refused, with the cure.

**Test.** `crates/xorcast/tests/processes/spool/lone_columns.rs`, which failed with the refusal, and `the_sql_tells_what_an_empty_cell_is` in
`crates/query/src/empty_cell.rs`.

**Cost.** A result of one column is scanned once more. One with an empty cell costs a read of its job, and its SQL a plan. No byte of any output
changes.

**Tried.** Weighed: a second spelling in the file. CSV has only the blank line, whose row pandas drops. A mark on the schedule's column would not hold
for results of earlier SQL.
