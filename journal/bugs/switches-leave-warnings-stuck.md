# Two switches left a warning stuck

**Found by.** An independent tester (a model).

**How it showed.** With every meter heard, a feeder kept its warning once all its load was switched away. So did one whose former guest's feeder had left the list.

**Cause.** The first had a `kw` of NULL. For the second, only a later row of the retired feeder could lower the allowance.

**Fix.** A feeder without load draws 0 if one of its meters is whole elsewhere. A feeder without a row in the present quarter has no silent meters.

**Test.** `a_feeder_whose_meters_are_all_heard_elsewhere_is_safe` and `a_switch_from_a_feeder_that_has_left_the_list_is_no_longer_allowed_for` in `crates/query/tests/recipes.rs`.

**Cost.** None was seen.
