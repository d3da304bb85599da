# A result stayed outdated after a short refill, and `doctor` did not name it

**Found by.** The naive model.

**How it showed.** Four seeds from 74044709 ended with an outdated result that neither ran again nor was named.

**Cause.** A window counted as stuck only if its result was provisional, void or lacked later rows. These were outdated by a file that had expired.

**Fix.** Any outdated result that cannot be made again for lack of input is stuck. A backfill ends that.

**Test.** `an_outdated_result_whose_window_was_refilled_short_is_named` in `crates/naive/tests/histories.rs`.

**Cost.** None.
