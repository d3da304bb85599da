# Windows that look back over an owed window never got their final result

**Found by.** An independent tester (a model).

**How it showed.** A receipt named a file that came only after the retention. Its window was kept and became final. The next two, whose `--lookback`
covered it, had expired and stayed provisional and short.

**Cause.** Only the range of the job that the owed window belongs to was spared, and not those of the later jobs that read it.

**Fix.** Every window is spared that any job reads together with an owed one.

**Test.** `crates/schedule/src/needs/tests.rs`: `all_that_is_read_together_with_an_owed_window_outlasts_its_retention`. Without the fix, the two
later windows were not spared.

**Cost.** One owed window keeps up to twice the lookback on disk, where it kept the lookback once.
