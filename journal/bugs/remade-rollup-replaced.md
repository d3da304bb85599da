# In a table that was made again, dismissing one quarter replaced the hour's result

**Found by.** An independent tester (a model).

**How it showed.** A final result of 3,600 rows became one of 900.

**Cause.** Any dismissed window in a result's range stood for all of them.

**Fix.** Each must have been dismissed, unless the rows are back.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_result_over_a_dropped_table_waits_for_an_operators_word_on_each_of_its_windows`.

**Cost.** Nothing measurable.
