# A segment that was dark did not count as cut off

**Found by.** An independent tester (a model).

**How it showed.** A feeder drew 117 kW of 100, with its large meter beyond a cut, and was cleared: after `declare-lost`, when the cut began in the middle of a window, and when all sites streamed under one source.

**Cause.** A cut was inferred from the receipts that a provisional result lacked.

**Fix.** A segment is also out of reach if none of its boxes is up, and it has delivered files from a box that may deliver more. A result is a yardstick only if it has files of every such segment, and no rows have come since. A warning does not count as having fired without a segment of which its result had some files.

**Test.** `a_segment_that_is_dark_is_a_cut_even_if_it_owes_nothing` in `crates/xorcast/tests/processes/warnings/mod.rs` has `declare-lost` and `stop-feeding`. The other two ways were checked only with the tester's scripts.

**Cost.** A segment that shared a stream's source and is gone for good holds short keys for 1,000 windows, or until its files expire or its boxes are drained. After that expiry the cut is forgotten.
