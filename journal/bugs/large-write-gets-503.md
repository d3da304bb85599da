# A write over the limit got 503

**Found by.** An independent tester (a model).

**How it showed.** Senders repeated it, where 413 would have had them split it.

**Cause.** The writers' share of memory is as large as the limit, and ran out first.

**Fix.** Bytes past the share are left for the handler to refuse.

**Test.** `tests/streams/senders_check.py`: `test_a_plain_body_over_the_limit_is_refused_for_good`.

**Cost.** None.
