# A broker that dropped warnings was called up to date

**Found by.** An independent tester (a model).

**How it showed.** Mosquitto acknowledges what its access list refuses. `doctor` was content (also `broker-drops-warnings-unnoticed`).

**Cause.** An acknowledgement counted as delivery.

**Fix.** [Every word is read back](../read-back.md).

**Test.** `a_receiver_that_drops_what_it_acknowledges_is_not_up_to_date` in `crates/warn/tests/levels`.

**Cost.** One more read after each write.
