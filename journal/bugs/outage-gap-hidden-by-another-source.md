# A missing load in one collector's outage was hidden by the other sources

**Found by.** Reading, and an independent tester (a model) for the last two ways.

**How it showed.** Loads filled the first and third hour of one collector's outage. Once it was excused, the second hour was final without its rows. So it was if that hour's load was replaced by one of another time, or if 0.8.0 had taken the loads.

**Cause.** [An outage](missing-load-in-collectors-outage.md) was noted only where no source had a receipt, and only beside a new load. Any source's receipt ended it.

**Fix.** A stretch is also an outage if one collector, which has had an earlier receipt, still owes all of it and both loaded ends. Such windows are provisional anyway, so no final result is unsettled, which was the objection to "any source lacks its receipt". Outages are also looked for when a withdrawal empties a window, and once when an upgrade is finalized. A window leaves one when it has every such collector's receipt.

**Test.** `loads_that_fill_one_collectors_outage_have_a_gap_though_another_delivers`, and the two after it, in `crates/input/tests/rules/loads.rs`.

**Cost.** Two corrections within one box's unexcused outage make a gap between them, which needs its backlog or `load --from --to`. Beside other sources' receipts, a collector that is excused before the loads makes none: those results were final already, and name it as given up.
