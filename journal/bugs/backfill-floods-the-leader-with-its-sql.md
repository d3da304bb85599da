# A month's backfill filled the leader's segment with copies of its SQL

**Found by.** An independent tester (a model).

**How it showed.** After a backfill of 2,688 windows with 3 kB of SQL, the leader's segment was full for over 90 s at 10 Mbit/s. The leader grew to 281 to 382 MiB of 128, and was sometimes replaced.

**Cause.** A volume's holders get its jobs, so that these outlive the log. That is up to 256 jobs, each with its SQL, and only the copy on disk was compressed.
The leader's check sent eight volumes in a call, to 16 boxes at once, and held each call both whole and encoded. The hand-in after a forced recovery sent the same back.

**Fix.** From cluster version 4 on, both ways are compressed. The leader compresses where it reads the state, off its own thread, and sends one volume in a call. A hand-in waits for its turn still compressed.

**Test.** `a_volumes_jobs_travel_with_one_copy_of_their_sql` in `crates/node/tests/node/archive.rs`. It found 13 copies in one call, and 21 on the way back.

**Cost.** Two more messages between boxes. Until an upgrade is finalized, the old ones are sent.
