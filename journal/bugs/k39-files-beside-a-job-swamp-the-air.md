# Files beside a job swamped thin segments

**Found by.** An independent tester (a model).

**How it showed.** At 5 Mbit/s, files that came during a shuffle took many times their air, and were refused.

**Cause.** A file was given the time that it needs if boxes send only files. Beside a job it queued for longer, and was then sent to other segments too.

**Fix.** While no neighbour has answered, the wait counts from when the box's queue last moved with the file still in it.

**Test.** `crates/vault/tests/vault/put.rs`: `a_file_that_queues_behind_other_traffic_is_not_sent_to_other_segments`.

**Cost.** A busy box whose neighbours all hang may turn to others up to a minute later.
