# A final result stayed so when later loads made its window a gap

**Found by.** An independent tester (a model).

**How it showed.** A collector was excused for three windows, and then the first and the third were loaded. The second's empty result stayed final, and a roll-up was final with 40 kW of 60.

**Cause.** A result is judged by the rows that came or went, and a new gap is neither.

**Fix.** A new outage takes the word from its windows, as a withdrawal does. Their results are void until a receipt, a load or a word comes.

**Test.** `a_result_of_an_excused_window_is_void_while_later_loads_make_it_a_gap` in `crates/input/tests/rules/loads.rs`.

**Cost.** Two corrections with no receipt between them void the results there, until `load --from --to`.
