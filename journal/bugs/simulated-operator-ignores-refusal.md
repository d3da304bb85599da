# The simulated operator did not do what a refusal asked

**Found by.** The simulator.

**How it showed.** In 6 of 2,000 service seeds a window never became final. A box had died for good before its collector's folder had sent a receipt.

**Cause.** `declare-lost` is refused for such a folder, which [may be an archive](archive-copies-count-twice.md), until `start-feeding` says that it is a
collector's. That is meant, and the message says so. The simulated operator only asked again.

**Fix.** It announces the folder that the refusal names, if a collector of the plot writes there. No check changed.

**Test.** The six seeds pass, as do five that another run had found.

**Cost.** None.
