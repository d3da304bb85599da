# Expiry blanked the shares of kept results

**Found by.** An independent tester (a model).

**How it showed.** With `--keep`, the oldest kept results had no `missing_share`.

**Cause.** Shares are worked out from earlier outputs, which had expired.

**Fix.** From cluster version 2 on, an expired output lingers while a kept result is judged by it. No reader can fetch it.

**Test.** `crates/book/tests/state/yardsticks.rs`: `expired_outputs_stay_for_as_long_as_a_kept_result_is_judged_by_them`.

**Cost.** About five more outputs, or the volumes that hold them.
