# Weather in a schedule of its own was not checked

**Found by.** An independent tester (a model).

**How it showed.** The hot station fell silent, and the warning was cleared.

**Cause.** A schedule that read only weather was not taken to read forecasts.

**Fix.** Results that are not counted by the key need their reader's word.

**Test.** `crates/warn/tests/clearing.rs`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
