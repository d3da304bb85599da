# Service seeds 911225 and 911555

Both said that a whole window never got its final result, within s faults. They had different causes. Each was confirmed on 0.5.0, by a change
that left the run the same up to that point.

**911225 was the spool's.** A box reads the log's position and then the table. If the table is made between the two, its first delivery is refused as stale,
and the box concluded that the table had been made *again*. It started over, and forgot how long it had watched each file. On a spool without leases or notices a file must
be still for 90 s. This run had three such waits, and the needless fourth used up the 360 s that are allowed. The result committed at 377.2 s, as the limit ran out.
Without the restart its job started at 287.7 s.

My first guess was that the limit was simply too short for two collectors that take turns. The box's log showed the restart. The box now reads both again
until the position is not before the table. `a_table_may_be_made_at_any_moment_of_the_spools_polling` makes the table at 16 points of the polling, and fails without that.
Its first version passed on the bug: all its files were claimed at once, and a claimed file does not wait again.

**911555 was the oracle's.** An operator asked for a backfill and removed the schedule 0.25 s later, which cancels it. The oracle still wanted the window to follow
that backfill. It now drops those that have no result when the schedule goes, and the manual says what a removal cancels. Every run that removes its schedule now asks for a backfill first.
