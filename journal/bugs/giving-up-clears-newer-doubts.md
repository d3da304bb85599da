# Giving up old windows ended the doubt about newer ones

**Found by.** An independent tester (a model), by reading.

**How it showed.** After a box had lost rows, `give_up_after_seconds` made windows final that were not yet that old.

**Cause.** Any word on all closed windows answered the whole loss.

**Fix.** It answers only the windows that it names.

**Test.** `giving_up_old_windows_leaves_newer_ones_in_doubt` in `crates/input/tests/rules/streams.rs`.

**Cost.** None.
