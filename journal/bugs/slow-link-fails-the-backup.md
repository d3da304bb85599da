# A backup over 4 Mbit/s failed

**Found by.** An independent tester (a model).

**How it showed.** Each upload timed out after 30 s, and began again.

**Cause.** Up to 128 shared the link, each with a fixed limit.

**Fix.** Sixteen run at once, each with a limit that grows with its size. A download ends only when it falls silent. The library does not show the progress of an upload.

**Test.** Only the tester's script.

**Cost.** A bucket that accepts connections and never answers is noticed later.
