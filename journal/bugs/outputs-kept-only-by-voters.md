# An output went with the voters' disks

**Found by.** An independent tester (a model): `restored-result-keeps-withdrawn-file` failed in about one run in four.

**How it showed.** After a forced recovery from old disks, a committed job came back as failed. So a later withdrawal could not mark it.

**Cause.** In just those runs (4 of 12), both copies of its output were on voters. A job's record lies only in the log and beside its output.

**Fix.** Fewer voters are asked than an output needs copies, if their segments have other prompt boxes (`vault/src/outputs.rs`).

**Test.** `outputs::an_output_outlasts_the_disks_of_all_voters` of `vault`.

**Cost.** On a small grid the other boxes keep more outputs. It is no promise: a voter may stand in for a box that is slow, and over s disks were lost.
