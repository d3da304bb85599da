# Expired history with a key never became final from a new export

**Found by.** An independent tester (a model).

**How it showed.** `dismiss` and `declare-lost` changed nothing.

**Cause.** `declare-lost` vouched only for a source that owes receipts.

**Fix.** It vouches for a load's source too, in a window that is being filled again.

**Test.** `loads::expired_history_with_a_key_is_filled_again_from_a_new_export_on_an_operators_word` of `input`.

**Cost.** None.
