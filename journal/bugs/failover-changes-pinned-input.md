# A failover changed a job's pinned input

**Found by.** An independent tester (a model).

**How it showed.** `audit verify` said that the input of the outage's result had expired.

**Cause.** A restored listing kept its position but took the new copy's segment, so it moved in the past too.

**Fix.** The old listing keeps its box and segment, gets the new objects, and ends. Later jobs read a new listing with the same digest. A single file that a job leaves out is followed through such a move.

**Test.** `readings::a_file_that_fails_over_moves_to_its_new_segment_only_for_later_jobs` of `input`.

**Cost.** One more listing for each file that fails over.
