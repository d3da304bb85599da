# A long text for NULL filled a box

**Found by.** An independent tester (a model).

**How it showed.** `COPY ... TO STDOUT` made rows of 300 MB.

**Cause.** The text had no limit, and is written for every empty cell.

**Fix.** It may have 256 bytes.

**Test.** `tests/streams/senders_check.py`: `test_the_text_for_null_is_short`.

**Cost.** None.
