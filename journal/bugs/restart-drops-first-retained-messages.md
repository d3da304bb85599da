# A new collector that restarted dropped retained messages

**Found by.** An independent tester (a model).

**How it showed.** Most of 3,000 retained readings were acknowledged and dropped, after a restart just behind the first subscription.

**Cause.** A filter counted as collected once it was granted, before its retained messages had come. That came with [an earlier fix](retained-message-undoes-withdrawal.md).

**Fix.** The folder keeps a digest of each topic of which it has synced a message. Only those topics' retained messages are stale.

**Test.** `test_a_restart_drops_no_retained_message_that_has_not_had_its_turn` in `tests/streams/ways_in_check.py`.

**Cost.** One more sync for a batch with a new topic. A folder that 0.6.0 made, or that has had half a million topics, goes by its filters as before.
