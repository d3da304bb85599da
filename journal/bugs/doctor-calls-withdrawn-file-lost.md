# `doctor` called a withdrawn file lost

**Found by.** An independent tester (a model).

**How it showed.** Its advice to send the file again brought the wrong rows back.

**Cause.** The survey did not tell listings that had ended from live ones.

**Fix.** They are still repaired, for the jobs that read them. Neither a survey nor a backup misses one that cannot be read.

**Test.** `a_withdrawn_file_is_not_called_lost` in `crates/node/tests/node/upkeep/losses.rs`.

**Cost.** None.
