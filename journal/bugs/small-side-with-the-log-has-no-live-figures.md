# A small side that kept the log had no live figures

**Found by.** The simulator: `--islands --seed 3100042`.

**How it showed.** After a split, the side with most voters had three boxes, and s was 4. It answered "no rows in reach", while the other side had figures.

**Cause.** It could store no file, so the log got none. It had a leader, so it offered none to live results either.

**Fix.** A box that has had a leader but at most s boxes in reach for 2 s is on an island. Such a leader leaves the rounds to the island's first box.

**Test.** That seed, in `crates/sim/tests/storms.rs`.

**Cost.** The leader takes the rounds over anew afterwards. A stream's unlisted rows do not count there.
