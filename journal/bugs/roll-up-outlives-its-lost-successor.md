# After a forced recovery, a roll-up whose later job was lost was final

**Found by.** Reading.

**How it showed.** Only a roll-up's first output came back. Its second, and both results below it, came back as failed jobs. The first was served as final.

**Cause.** A roll-up was judged only by the results below it that the log has.

**Fix.** It is void if its successor was lost, and so was a later revision of a result that the log lacks. It runs again once that window has a new result.

**Test.** `a_roll_up_whose_successor_was_lost_with_the_results_below_is_void_until_those_are_made_again` in `crates/schedule/src/history/lost_changes_tests.rs`.

**Cost.** None.
