# A storm called a committed result unreadable (open)

**Found by.** `xorcast-sim --storms --seed 9950236`, of 0.6.0.

**How it showed.** "Cannot be read", with one segment dark and one that lost 90% of its packets.

**Cause.** The oracle asks for the job's input, the window's files and the output, all in 10 s. The trace shows an answer to the first, and none to the second, so
the output was never asked for. The leader probably waited for a manifest on the lossy segment. That part was not confirmed.

**Fix.** None. The oracle is as it was, and a window's files may still be slow to list in such a storm.

**Test.** None. The seed plays another storm since the timings have changed.

**Cost.** None.
