# Kept rows counted beside a copy once their source was stopped, or their refusal forgotten

**Found by.** An independent tester (a model).

**How it showed.** A source was retired, and the mended copy of its refused file came through another folder. With no further command a final result
had 1,780 rows of 900. A copy through another box did the same after the first had left the grid. So did one that came after 1,000 further refusals,
which was suspected from reading and then shown by a test.

**Cause.** The wait for an operator was booked as a file that the source owed, and found through the box's last 1,000 refusals. A stopped source owes
nothing, and only one box was looked at.

**Fix.** Each refused listing has its own record, for as long as its window. Once the source is stopped or its box has left, any box's file holds the
window. See [mended-copies.md](../mended-copies.md).

**Test.** `crates/catalog/tests/state/mending.rs`: `giving_up_a_source_does_not_keep_its_refused_rows_beside_another_file`,
`a_collector_that_was_stopped_may_send_the_copy_through_any_box`, `a_file_of_a_box_that_has_left_is_in_doubt_once_another_box_refuses_it` and
`refused_rows_can_be_kept_and_are_guarded_after_their_refusal_is_forgotten`. All failed without the fix.

**Cost.** A window with refused rows that nobody has dismissed stays provisional after `stop-feeding`, until `dismiss --keep-rows`.
