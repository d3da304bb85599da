# The repeated hour got wrong times in three ways

**Found by.** An independent tester (a model). Also found as `known-k7-repeated-hour`.

**How it showed.** A lookup table merged two passes. `reference` stored a lone file of the second pass as the first. Under `in_order`, one echoed row
moved the rest of its series by an hour.

**Cause.** Lookup tables were not checked, a lone file was trusted to have the declared pass, and any step back was taken for the change.

**Fix.** A lookup table refuses a series that has one time twice. A lone file is refused if a series has rows on the other side of the hour only. A
step back is the change only if the gap that it leaves suits the steps of its series, and the series does not return to the hour before.

**Test.** `crates/table/tests/local_times.rs`: `a_lookup_table_does_not_merge_the_passes`, `an_only_file_is_refused_if_it_shows_the_other_pass`,
`an_echoed_or_swapped_row_is_not_taken_for_the_change`.

**Cost.** A meter that really was silent for over half an hour across the change is refused: its file cannot be told from one with an echo.
