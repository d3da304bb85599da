# A leader without room for a snapshot stopped applying entries

**Found by.** Reading.

**How it showed.** In a test, no write succeeded once a follower needed a snapshot.

**Cause.** The save held its lock while it waited for room, and sending the old snapshot waited for that lock in the task that applies.

**Fix.** The lock is held for one try at a time.

**Test.** `a_leader_with_no_room_for_a_new_snapshot_sends_its_old_one` in `crates/catalog/tests/cluster/disks.rs`.

**Cost.** Nothing measurable.
