# A new source's first loss went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** Its first message was too large, and the window was final with 50 of 200,050 rows.

**Cause.** The log passes over a parting word of a source that it does not know.

**Fix.** The box makes the source known first.

**Test.** `test_a_new_sources_first_message_is_missed_if_it_is_too_large` in `tests/streams/senders_check.py`.

**Cost.** One read of the log for each loss.
