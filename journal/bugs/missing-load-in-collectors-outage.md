# A missing load in a collector's outage was final and empty

**Found by.** An independent tester (a model).

**How it showed.** A collector was down for three hours. The exports of the first and the third were loaded, and the collector was excused. `load` printed no gap, and the second hour got final results of no rows.

**Cause.** Only the time before a table's first receipt needed a word on loads.

**Fix.** From cluster version 4 on, a load notes each stretch between its windows and the next loaded ones in which no source has sent a receipt. Those windows are gaps, until a receipt, a load or a word comes for each.

**Test.** `excusing_a_collectors_outage_leaves_a_gap_between_its_loads` in `crates/input/tests/rules/loads.rs`, and the twin in `crates/naive/src/loads.rs`, which has the same rule.

**Cost.** A few bytes for each gap. A stretch in which any other source has delivered is not noted, which is a known issue.

**Tried.** Weighed, and not built: a gap wherever any one source lacks its receipt. A large grid always has an excused box, so any two corrections would have made all results between them provisional.
