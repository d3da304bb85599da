# `--keep` deleted results that a running job had pinned

**Found by** an independent tester (a model).

**How it showed.** After one lost leader, a job over `results.NAME` failed with "input has expired".

**Cause.** Results waited only for their own window's jobs and for roll-ups.

**Fix.** The leader spares every result that a running job reads. Under version 2 the log checks that too, for a job that comes meanwhile.

**Test.** `results_outlast_their_time_while_a_running_job_reads_them`.

**Cost.** Those results stay until the job ends.
