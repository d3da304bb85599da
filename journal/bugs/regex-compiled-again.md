# A regular expression was compiled again for every few rows

**Found by.** An independent tester (a model).

**How it showed.** In a build between 0.4.0 and 0.5.0, a pattern of 1,000 meters over 100,000 rows gave no answer in 30 s, and three patterns from a
column took 30 times as long as before.

**Cause.** The cost of compiling was charged to each row, so slices and the pieces of a call shrank to a few rows, and each compiled again.

**Fix.** A piece is charged once for each pattern in it, and what a match takes and gives up again does not make slices smaller.
A long constant pattern does not count as a long row.

**Test.** `a_pattern_is_not_compiled_again_for_each_row`. It was not run without the fix. The tester's script failed before it.
Release 0.4.0, which is older than the bug, answers a query like its second in 2 s.

**Cost.** Nothing measurable.
