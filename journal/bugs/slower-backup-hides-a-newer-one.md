# A slow backup hid a newer one

**Found by.** An independent tester (a model).

**How it showed.** A restore lacked a job that a finished backup had.

**Cause.** Each backup wrote `latest` without a look.

**Fix.** It leaves `latest` alone if that has meanwhile come to name a later state. Comparing times would let one wrong clock hide all later backups. Two backups that end between one read and one write can still cross.

**Test.** `a_slow_backup_does_not_hide_one_that_began_later` in `crates/node/tests/node/backups.rs`.

**Cost.** Two small reads.
