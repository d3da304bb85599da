# One lost result failed `doctor`, `drain` and `backup` for ever

**Found by.** An independent tester (a model).

**How it showed.** All of `doctor`'s advice had been followed.

**Cause.** Nothing could give an output or a volume up.

**Fix.** `write-off` notes them in a setting. They stay listed, in case their disks come back.

**Test.** `a_lost_result_that_is_written_off_troubles_neither_the_survey_nor_a_backup` in `crates/node/tests/node/backups.rs`.

**Cost.** `write-off` asks about every result that the segment keeps.
