# A stale withdrawal took out a file that had been brought back

**Found by.** An independent tester (a model), in the change that let [requests of one kind pass each other](../order-of-requests.md#which-requests-pass-each-other). No release had it.

**How it showed.** A withdrawal waited in a paused box. The file was withdrawn in other words, and sent again. The box woke, and the acknowledged rows were gone.
A stale `write-off --accept-loss` did the same after its own copy, if the segment was cut off just then.

**Cause.** Only a request with the very same words was taken for a copy, and no write-off at all.

**Fix.** One passes its like only while its window has gained no file, or if they are about different boxes.

**Test.** `a_stale_request_does_not_pass_the_same_deed_in_other_words_if_its_file_or_source_is_back`, and the next, in `crates/book/tests/state/overtaken.rs`.

**Cost.** Withdrawals from a window that is still being fed pass one at a time.
