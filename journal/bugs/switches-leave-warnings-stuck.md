# Two switches left a warning stuck

**Found by.** An independent tester (a model).

**How it showed.** With every meter heard, a feeder kept its warning once all its load was switched away. So did one whose former guest's feeder had left the list.

**Cause.** The first had a `kw` of NULL. For the second, only a later row of the retired feeder could lower the allowance.

**Fix.** A feeder without load draws 0 if one of its meters is whole elsewhere. No allowance exceeds what is silent on the whole grid now.

**An attempt that failed.** Taking a feeder that left the list for one without silent meters brought a false all-clear, which a tester found: it was only renamed, and its meter was still silent on the other feeder. `a_silent_guest_is_missed_though_its_listed_feeder_is_renamed` tests that.

**Test.** `a_feeder_whose_meters_are_all_heard_elsewhere_is_safe` and `a_switch_from_a_feeder_that_has_left_the_list_is_no_longer_allowed_for` in `crates/query/tests/recipes.rs`.

**Cost.** While other meters are silent, the second warning can still be stuck. That is a known issue.
