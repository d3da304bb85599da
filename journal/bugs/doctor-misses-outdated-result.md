# `doctor` missed an outdated result that could not run again

**Found by.** An independent tester (a model).

**How it showed.** A late row came for a window whose lookback had expired. No job took it, and `doctor` was content.

**Cause.** Only void and provisional results were asked what holds them back.

**Fix.** So is one that lacks later rows which are still kept.

**Test.** `an_outdated_result_is_named_if_its_lookback_has_expired` in `crates/book/tests/state/troubles.rs`.

**Cost.** None.
