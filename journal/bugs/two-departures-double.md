# A copy counted twice if its box left before the first

**Found by.** An independent tester (a model).

**How it showed.** Box A died, and its file came again through B. B was revoked, and then A. The final result kept 20 of 10 rows.

**Cause.** A departure looks for copies only on boxes that are still in the grid.

**Fix.** When either box of a pair leaves, the window [waits for an operator](../equal-files.md), and `doctor` names the file. The same rule ends two other cases:
a copy that stayed because the first box had delivered more, and two boxes' only equal files, of which a departure dropped one. Pairs that earlier rules
left are found at the upgrade.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `equal_files_wait_for_an_operator_once_either_box_leaves_or_is_stopped` and
`a_pair_that_earlier_rules_left_is_put_to_an_operator`.

**Cost.** One command by the operator.
