# During a cut, each visit ended a warning and raised it again

**Found by.** A second reader (a model).

**How it showed.** In the test, a receiver that had lost its warnings got an all-clear and a raise at every visit.

**Cause.** The fix in [grid-outruns-islands-all-clear](grid-outruns-islands-all-clear.md) holds a notice's version back to the last result with readings of the key. If an island has cleared the key and the grid has fired on by its history, that version is older than the merged board's all-clear. So the sender took its own notice for ended.

**Fix.** A version is held back only if it stays above the all-clear. Otherwise the receiver gets the warning's newest.

**Test.** `a_warning_that_has_outlived_an_islands_all_clear_is_told_once_to_an_empty_receiver_during_a_cut` in `crates/warn/tests/levels`.

**Cost.** An island ends such a warning only with a later window than the one that the receiver was told.
