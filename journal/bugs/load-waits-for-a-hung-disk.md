# A load waited without end for a box whose disk hung

**Found by** a review of [all waits](../waits-that-end.md), and then shown with a frozen file system.

**How it showed.** `load` and `ingest` did not end. A backfill waited 600 s for a batch.

**Cause.** The client asked only whether the box's process ran. `/ready` would not have done either: an upload is no timed write, so an idle box does not know that its disk hangs.
A client on the box's machine also blocked itself, when it put its link into the inbox. The leader gave a batch a fixed time.

**Fix.** Any request to one box that has taken 20 s has that box write a byte (`GET /v1/disk`), and ends if that takes 60 s. A load then asks that box last. A local client asks before it makes its link.
A batch is watched by the link like other work, and is dropped once it has stood still for 24 s.

**Test.** `a_load_leaves_a_box_whose_disk_hangs_and_waits_for_it_only_once` and `a_backlog_leaves_a_runner_that_hangs`. Each has a twin in which the box is only slow.
With one of six real disks frozen, a load of 40 files took 81 s, or 62 s on the boxes' machine, and an ingest to that box failed as soon.

**Cost.** A small write every 20 s of a long request, and up to one a second while a local client hands files over. A disk that takes over 60 s for a byte is given up, though it might have finished.

**Not chosen.** The box could judge the request by whether its work moves. But that also waits for the client's bytes, for turns and for the disk, which show no move. And a handler that is dropped removes its upload, so it would hang before it answered.

**Left.** A token that cannot write gets no trial, so its query keeps the limit of 15 minutes. A pool that hangs beside a sound disk still holds a load.
A tester froze a disk within a second of its trial. The local client then loaded through other boxes, but its thread that made the link kept it from exiting.
