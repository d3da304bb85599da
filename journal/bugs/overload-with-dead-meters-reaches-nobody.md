# An overload with dead meters reached nobody

**Found by.** An independent tester (a model).

**How it showed.** A feeder carried 112% of its rating with 15% of its meters dead, and nothing fired.

**Cause.** The present load was compared as measured, though the history was scaled.

**Fix.** Both go by `full_kw`, in which a silent meter draws the others' mean, within its peak.

**Test.** `an_overload_is_ruled_out_only_with_a_rating_every_bound_and_room_for_the_silent_meters` in `crates/query/tests/recipes.rs`.

**Cost.** A warning can come from that estimate.
