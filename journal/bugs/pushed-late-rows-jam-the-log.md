# Pushed files with late rows jammed the log

**Found by.** An independent tester (a model), after a push of 30,000 files to 2,000 boxes had listed nothing from its 12th second on.

**How it showed.** 200 boxes at 10 Mbit/s got 1,600 files with rows of other windows. 429 were listed, and then none for as long as the clients tried again.

**Cause.** Each such file made an entry of its own for those windows, at every try, and not through the gatherers. Commands of up to 4 KiB needed no room at the leader,
and an entry stays when its proposer gives up. So retries added entries faster than they committed. The room for longer ones did not count the voters either: with 25 it was 8 s of air.

**Fix.** That note goes through the gatherers. Every command of another box waits for room, which counts the copies for the voters (`crates/log/src/room.rs`). Short commands have their own, so that
they do not wait behind long ones. The leader's own short commands, such as a job's commit, need none. All 1,600 files are now listed in 14 s, with 7 MB of control traffic in place of 118.

**Test.** `short_proposals_that_were_given_up_do_not_pile_up_in_the_log` in `crates/catalog/tests/cluster/transfers.rs`.

**Cost.** With 25 voters, a third as many bytes of long commands are under way at once.

**Tried.** The note could have been a field of the listing. That saves a round trip for such files, but would hold only once an upgrade is finalized.
