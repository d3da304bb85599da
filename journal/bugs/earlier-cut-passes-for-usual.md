# The loss by an earlier cut passed for usual

**Found by.** Reading the code.

**How it showed.** During a cut, a key is excused what it lacked in most of eight earlier results. If those lay in an earlier cut, its loss was excused again.

**Cause.** An island took the last eight committed results, void ones too. The leader took the eight before the present cut, so a segment that came back for one window fooled it as well.

**Fix.** Both go by one function, `last_uncut`: the last eight results that lack no segment and are not void. The briefing names them for an island. The eight windows that excuse a late box leave void results out too.

**Test.** `the_loss_by_an_earlier_cut_is_not_taken_for_usual` in `crates/xorcast/tests/processes/warnings/mod.rs`. That an island still clears by those results is in `test_both_sides_clear_a_key_that_lacks_no_more_than_before_the_cut`. No test has an island after an earlier cut.

**Cost.** While a segment is away, each listing of the history looks at up to 1,000 results of each schedule that counts by a key.
