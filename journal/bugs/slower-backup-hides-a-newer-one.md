# A slow backup hid a newer one

**Found by.** An independent tester (a model).

**How it showed.** A restore lacked a job that a finished backup had.

**Cause.** Each backup wrote `latest` without a look.

**Fix.** It names the point with the last state among those that have appeared since it began, lists the points again, and repeats that until nothing is new. Comparing times would let one wrong clock hide all later backups.
A first fix only read `latest` before it wrote, so two backups could still cross. They now can only if the slower dies between its write and its last look.

**Test.** `a_slow_backup_does_not_hide_one_that_began_later` and `a_backup_that_is_slow_to_name_its_point_does_not_hide_a_later_one` in `crates/node/tests/node/backups.rs`.

**Cost.** Three listings of `points/`, for which a bucket's keys need the right.
