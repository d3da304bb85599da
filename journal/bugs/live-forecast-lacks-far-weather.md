# A live forecast lacked the far weather

**Found by.** An independent tester (a model).

**How it showed.** With windows of a minute, a cold snap 20 hours ahead was in the committed forecast and not in the live one. No header said so.

**Cause.** The history listed 1,000 windows or seven days ahead, whatever its readers look at.

**Fix.** It lists that much beyond their lookahead. A window that the box lacks, or that lies beyond the list after a long cut, counts as missing and holds warnings.

**Test.** `a_live_forecast_reads_as_far_ahead_as_its_job_does` in `crates/xorcast/tests/processes/live_figures.rs`.

**Cost.** Each box keeps more pages, within the same 512 MiB.
