# An old correction stopped the log

**Found by.** An independent tester (a model).

**How it showed.** With two weeks of forecasts, a load of 2,688 corrected readings took every voter 20 s or more to apply.

**Cause.** The entry compared every forecast with every result that it had read, and unpacked that result for each.

**Fix.** An entry unpacks a result once. From cluster version 4 on it also has an allowance, and leaves the other reviews to later entries. See [long histories](../long-histories.md).

**Test.** `crates/book/tests/state/long_chains.rs`: `twice_the_history_makes_a_correction_at_most_twice_the_work`, and two more.

**Cost.** The feed tells of the last of 5,400 forecasts and alerts about 20 s after the load. The log has a new command, and a schedule a new field.
