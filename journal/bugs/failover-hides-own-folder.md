# A failover hid a box's own collector

**Found by.** An independent tester (a model).

**Cause.** A table's folder is a source unless it has only ever held folders. If `@north` came into it before the box had told the log of it, or after a forced recovery had
lost that word, the log took the box for a standby. Its own collector owed nothing until its next file.

**Fix.** The box also says whether the folder was made more than a second apart from all those inside it. That holds for a time in which the box was down, which a note of its own would not.
To count every such folder would have made each `@` source's first box wait for an operator.

**Test.** `nor_does_it_if_the_box_had_not_yet_told_of_its_own` in `crates/input/tests/rules/folders.rs`, and one in `crates/spool/src/folder.rs`.

**Cost.** Where the file system keeps no time of birth, only `table start-feeding` protects such a collector.

**Open.** So it is if both folders were made within a second: see the `known_issue_` test in `crates/spool/src/folder.rs`. The manual has a standby make them together, and if the `@` collector comes first, the other leaves no trace at all.
A shorter time would only move the edge, and make a standby on slow flash wait for an operator. The simulator's spools now keep times of birth, and its oracle excuses just that second.

**Measured.** In 2,000 runs of `mkdir -p` on a busy machine with ext4, the two times of birth were at most 8 ms apart. A limit of 30 ms would tell those from the tester's 50 ms. It was not taken: collectors that start
together can be closer than that, one stall of a box's flash is longer, and each such stall would hold back every final result just after a failover.
