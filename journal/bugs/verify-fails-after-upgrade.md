# `audit verify` called a right result of an old release wrong

**Found by.** An independent tester (a model).

**How it showed.** A job of 0.3.0 had `now()` in a Parquet output. After the upgrade, `audit verify` failed and pointed at the time-zone rules.

**Cause.** A release may change an answer or its bytes, and nothing recorded which one ran a job.

**Fix.** The leader records its release in the log, as it does the rules. If another release gives other bytes, `verify` says that it cannot tell, and
names the one that can.

**Test.** `a_job_of_another_release_is_sent_to_that_release` in `crates/xorcast/src/commands/audit.rs`.

**Cost.** Nothing measurable.
