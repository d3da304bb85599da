# A table that was made again vouched for a lost window

**Found by.** An independent tester (a model).

**How it showed.** A table was made after the backup, and again after the restore. Its stream made the window of the disaster final with 10 of 50 rows.

**Cause.** Only the tables that the log knew were told until when it had forgotten.

**Fix.** Every table with windows that is made afterwards starts with that time.

**Test.** `after_a_restore_a_stream_vouches_only_for_later_windows_even_if_its_table_is_made_again` in `crates/input/tests/rules/recovery.rs`.

**Cost.** A stream cannot vouch for windows from before a restore or a forced recovery, even in a table that is really new.
