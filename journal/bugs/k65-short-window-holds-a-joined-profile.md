# One short window held a profile that is joined by time

**Found by.** An independent tester (a model).

**How it showed.** A forecast sifted its history, and was held for the whole lookback all the same.

**Cause.** The analysis of its plan excused no history that was joined by time.

**Fix.** The author says whether the SQL does without a short window.

**Test.** `a_short_window_in_the_history_holds_its_own_keys_unless_the_author_handles_it` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
