# Two blows just after a close cost a deadline

**Found by.** `xorcast-sim --storms --seed 52033`.

**How it showed.** The leader's segment was wiped, and another's uplink fell to 64 kbit/s. No job of the window got as far as its map.

**Cause.** The thin segment's manifest had its other shards on the wiped boxes, which were up, so it passed for sound. A manifest's keepers were asked only after a fetch had failed, and this one neither came nor failed.

**Fix.** Manifests and files follow one rule: their keepers are asked when the work is late or fails, and again when a further segment is found poor. The question outlasts a job that is cancelled meanwhile.

**Test.** `crates/sim/tests/storms.rs`: `a_job_does_without_a_list_of_files_that_is_left_only_behind_a_thin_uplink`. The oracle hung on the same manifest, and now gives it half of its time.

**Cost.** One more question to the keepers for each new poor segment, while a job is late.
