# A provisional result left out files that sound boxes had

**Found by** the service simulation, in 2 of 1,500 seeds.

**How it showed.** Its oracle said "leaves out ..., though boxes that are sound can give it". The result named the files.

**Cause.** There were two. A leader that was cut off took the others for down, and what it proposed then committed once it was back. And a verdict on a window's files was kept for 10 s, though a lost file had been pushed again.

**Fix.** Before it leaves input out or cancels a job, the leader has the voters confirm it, and judges the files anew. It does neither while it misses most voters, nor for 2 s after, unless it keeps stalling itself.

**Test.** `crates/sim/tests/storms.rs`: `a_leader_that_was_cut_off_for_a_moment_leaves_out_no_sound_files`. The second cause has only the service oracle: its seed had shifted before the fix.

**Cost.** One round of heartbeats, and one more look at the files, for each such job.
