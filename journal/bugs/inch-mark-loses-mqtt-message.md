# An inch mark in a tag dropped its message

**Found by.** An independent tester (a model).

**How it showed.** None of 50 valid lines was stored.

**Cause.** The collector counted quotes to find an open string.

**Fix.** It uses the same parser as the box.

**Test.** `tests/streams/senders_check.py`: `test_a_bad_row_costs_only_itself_and_is_counted`.

**Cost.** None.
