# Islands did not repeat the warnings that they held

**Found by.** An independent tester (a model).

**How it showed.** Without the log, a restarted receiver stayed empty, though every island listed the warning.

**Cause.** An island spoke only of what it had found itself.

**Fix.** It sends all that it holds to a receiver that has no word on it.

**Test.** `an_island_refills_a_receiver_with_what_it_holds_from_the_log`.

**Cost.** A warning that the grid has cleared since the cut can come back there, until the grid's next check.
