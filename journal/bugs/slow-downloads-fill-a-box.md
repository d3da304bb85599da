# Stalled downloads filled a box

**Found by.** An independent tester (a model).

**How it showed.** 239 stalled downloads of a 78 MB result held 632 MiB.

**Cause.** Each held four parts and an inflated piece, for as long as its reader liked.

**Fix.** Downloads share 64 MiB. One whose reader is slow lets go of all that it holds when others wait, and goes on later from the same byte. With
400 stalled readers the box had 176 MiB.

Answers in JSON had no bound either. Those that are unread now have 32 MiB for each role.

**Test.** `requests::unread_answers_of_one_role_are_bounded_and_keep_no_other_out`, and `stalled_readers_hold_nothing_and_lose_nothing`.

**Cost.** A slow reader on a busy box may have a part fetched more than once.
