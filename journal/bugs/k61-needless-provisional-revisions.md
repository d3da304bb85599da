# Files from a poor segment set off revisions that left them out

**Found by.** Storm runs.

**How it showed.** A window got the same provisional result every 3 s.

**Cause.** Any new file or receipt counted as a change, though the next job would leave it out too.

**Fix.** A result that lacks slow input is revised only if that job would read something else. The job that reads all goes on meanwhile.

**Test.** `crates/schedule/src/lateness/tests.rs`: `files_that_a_revision_would_leave_out_are_no_reason_for_one`.

**Cost.** None is known.
