# Half way through an upgrade, an island cleared a warning that both releases held

**Found by.** An independent tester (a model), in a release that was not yet out.

**How it showed.** A warning was held for a weather station that had been silent for 250 windows. A box of 0.9.0 led, and a segment whose first box had 0.8.0 was cut off. The warning ended at Alertmanager within 4 s.

**Cause.** 0.8.0 finds a table's series in a roster and in its last 100 windows, and knows from `first_filled` whether there were earlier ones. 0.9.0 needs none of these and left them out of the briefing. The old box read that as a table without earlier rows.

**Fix.** Until the upgrade is finalized, `first_filled` is the earliest of all windows (`live/src/history.rs`). The old box then says that it cannot tell.
The only other field that a briefing has lost is `accepted_from`. Without it, 0.8.0 compares a count with all earlier ones, and so clears less.

**Test.** `a_box_of_0_8_0_is_not_told_that_a_table_of_forecasts_had_no_earlier_series` in that file. No test of the project runs the old program on an island.

**Cost.** Such an island clears nothing by an alert that reads forecasts. Nor does the new leader, until the upgrade is finalized.
