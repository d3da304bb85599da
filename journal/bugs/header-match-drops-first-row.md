# `HEADER MATCH` checked nothing

**Found by.** An independent tester (a model).

**How it showed.** The first reading of a file without a header was dropped.

**Cause.** `MATCH` was read as `true`.

**Fix.** The header must name the columns, in order.

**Test.** `tests/streams/senders_check.py`: `test_a_header_that_must_match_is_checked`.

**Cost.** None.
