# A receipt waited for ever for a file that was withdrawn from a departed box

**Found by.** An independent tester (a model).

**How it showed.** The collector sent its outbox through another box, which set the withdrawn file aside. The window never became final.

**Cause.** The log refused the file, and recorded nothing for the new box.

**Fix.** The refusal makes the file withdrawn on that box too.

**Test.** `crates/catalog/tests/state/departed.rs`: `no_receipt_of_the_heir_waits_for_a_file_that_was_withdrawn_from_the_departed_box`.

**Cost.** None.
