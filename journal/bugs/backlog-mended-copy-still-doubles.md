# A mended copy that was taken first counted beside the refused rows

**Found by.** An independent tester (a model).

**How it showed.** The copy had one late reading more, and a spool with a backlog took it first. After `dismiss` the final result had 1,781 rows of
901.

**Cause.** An earlier file made `dismiss` ask only if its count of rows fitted exactly.

**Fix.** `dismiss` no longer goes by names or counts. It withdraws a refused file only if another has all its rows, and otherwise asks. See
[mended-copies.md](../mended-copies.md).

**Test.** `crates/catalog/tests/state/mending.rs`: `neither_a_name_nor_a_count_nor_an_order_decides_on_the_rows_of_a_refused_file`. Without the fix
`dismiss` kept both files.

**Cost.** `dismiss` needs `--keep-rows` more often.
