# An island's warning left the list at a rejoin

**Found by.** A model that ran the shipped chain under random faults, and checked each box's list against the true loads.

**How it showed.** For 0.4 s after a cut, a box of the island listed no warning for a feeder at 122% of its rating. The receivers kept it.

**Cause.** The box asked the leader for the list before it had handed in the island's board.

**Fix.** A box adds the warnings that it still keeps for the log.

**Test.** `test_an_islands_warning_stays_on_its_list_while_it_rejoins` in `tests/warnings/receivers_check.py`.

**Cost.** A box that returns with an old board lists its warnings until it has handed that in.
