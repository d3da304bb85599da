# A spool that missed an `ALTER` refused good files for ever

**Found by.** An independent tester (a model).

**How it showed.** Each refusal advised an option that was declared already.

**Cause.** Before a refusal, the box asked only whether the table had been made anew.

**Fix.** It compares the definition too.

**Test.** `a_box_that_missed_an_alter_asks_before_it_refuses_a_file` in `crates/xorcast/tests/processes/spool/columns.rs`.

**Cost.** None.
