# A debt behind nine newer windows was never given up

**Found by.** An independent tester (a model).

**How it showed.** A backlog's receipt named a file that never came. Its window's good rows reached no final result.

**Cause.** The leader looked only at the nine newest overdue windows.

**Fix.** Every ten seconds it looks at all of them, and gives up to the newest that is owed. The log's own rule is unchanged.

**Test.** `a_debt_is_given_up_behind_any_number_of_newer_windows` in `crates/xorcast/tests/processes/spool/giving_up.rs`.

**Cost.** One read of the table's feeds every ten seconds, off the log's thread.
