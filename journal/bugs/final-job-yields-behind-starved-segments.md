# A final job yielded behind starved segments

**Found by.** An independent tester (a model).

**How it showed.** The result came after 42 and 52 s, against 8.

**Cause.** After 5 s beside the provisional job, the final one was suspended, and began again later. Both needed the same starved segments.

**Fix.** The provisional job is suspended at once. To suspend it always was the first idea, but a job that keeps no work would then begin again at 50 s of 55, and miss the deadline. So it goes on once half of the deadline has gone, and only then does the timer remain. See [the rule that was tried first](yielding-first-job-misses-the-deadline.md).

**Test.** `crates/node/tests/node/new_leader.rs`: `a_first_job_yields_to_the_final_one`.

**Cost.** A window whose last file comes during its first job has no provisional result, and its first result comes later by the time that the first job had run, less what the final one can reuse.
