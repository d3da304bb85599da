# Four mistakes of a sender give a wrong final result (open)

**Found by.** Known limits.

**How it showed.** Without a key, the same rows in other bytes count twice. A CSV that was cut before its receipt was made passes for whole. A correction without a higher version can lose. One of two collectors in a folder vouches for both.

**Cause.** Sound senders send the same bytes: equal rows, a last line without an end, an old file that comes late, and a second receipt.

**Fix.** None. These were weighed, and not built. A digest of the rows would find whole copies, but no overlap. Refusing every open last line would refuse ordinary files, and miss a cut between lines. Letting arrival decide would let a resent file undo a correction.

**Test.** The four `known_issue_` tests in `spool::senders_word` of the process tests.

**Cost.** A key, compression, a version column and a folder for each collector avoid them.
