# An end that a reading chose needed no lookahead

**Found by.** An independent tester (a model), who tried to break [this fix](test-at-the-close-needs-no-lookahead.md).

**How it showed.** `ts < window_end() + delay * INTERVAL '1 minute'` was taken without `--lookahead`, and was final with 1 for 11. One such form, with `CASE`, had been refused by 0.8.0.

**Cause.** An edge beside a reading, or in an aggregate, was no longer known as an edge. A `CASE` of 1 and 0 passed for a filter.

**Fix.** A value remembers that an edge has gone into it. A `CASE` is a filter only as a condition or as an aggregate's argument.

**Test.** The one of that fix, with five more cases.

**Cost.** None beyond that fix's.
