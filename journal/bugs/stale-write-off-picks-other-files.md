# A stale copy of a write-off took sound files

**Found by.** An independent tester (a model).

**How it showed.** A paused box held a copy of `write-off --accept-loss`, which was answered through another box. It woke during a cut of that segment, and wrote off 20 acknowledged rows of another window.

**Cause.** A write-off picks its files as it runs. [The earlier fix](stale-write-off-or-merge-undoes-a-later-request.md) judged each of its steps, and refused only those in windows that had grown. A request that found nothing left no trace, and a manifest was given up with no position at all.

**Fix.** A write-off first takes its turn in the log, by an entry that names only the table and the segment. A request whose position is older than the last such entry does nothing. The steps then go by that entry's position.

That alone failed: a second tester showed that the command's own hedged copies each ask for a position, half a second into the first one's work. A mark at the end would still miss a copy that asks just before the answer arrives.
So once it has its answer, the command sends one more write-off, of no window. A stale copy of that is harmless.

**Test.** `a_copy_of_an_answered_write_off_takes_no_file_that_is_out_of_reach_when_it_wakes` in `crates/node/tests/node/upkeep/losses.rs`, and `a_copy_of_a_write_off_that_was_hedged_while_it_ran_does_nothing_afterwards` in `processes/api.rs`.

**Cost.** One entry for each request, and one more request for each table. A repeat through another box has to ask for a new position. It needs cluster version 4.
