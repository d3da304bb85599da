# A switched meter's short hole cleared its new feeder

**Found by.** Reading the recipe, after [the last fix](half-heard-switched-meter-clears.md).

**How it showed.** One minute of 15 lacked in mid-quarter, of a meter whose peak would have taken its new feeder over the rating.

**Cause.** `dropped_kw` counted only on the feeder that the list names.

**Fix.** It counts on both.

**Test.** `a_switched_meters_short_hole_is_allowed_for_on_its_new_feeder` in `crates/query/tests/recipes.rs`.

**Cost.** Until the list is loaded again, the new feeder is allowed a lossy meter's usual drops too, since its median lacks them.
