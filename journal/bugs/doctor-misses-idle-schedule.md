# `doctor` was content while a schedule gave no results

**Found by.** An independent tester (a model).

**How it showed.** A schedule had no job for want of its lookup table, and `doctor` found nothing to mend.

**Cause.** No check looked at schedules.

**Fix.** The check `schedules` fails if, since a schedule's newest result, a job has failed or a window with readings has had none.

**Test.** `crates/xorcast/tests/processes/spool/doctor.rs`.

**Cost.** Nothing measurable.
