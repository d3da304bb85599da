# A restored table was read by a dropped one's options

**Found by.** An independent tester (a model).

**How it showed.** A box was away while a table was dropped and a backup with a table of that name was restored. It then read new files by the dropped table's options, and the log listed them.

**Cause.** The log refuses a file that was read before its table was defined. A restored table keeps the positions of its former grid, which can be lower than the box's.

**Fix.** From cluster version 4 on, the log refuses any file, load, receipt or stream's word that was prepared before the last restore ended. The box then looks at the table again.

**Test.** `a_restored_table_takes_no_file_that_was_read_before_the_restore` in `crates/book/tests/state/tables.rs`.

**Cost.** None.

**Tried.** Weighed, and not built: to begin a new epoch at each restore. A dozen rules read an epoch as a forced recovery.
