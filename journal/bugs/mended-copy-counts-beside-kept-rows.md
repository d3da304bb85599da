# A mended copy counted beside the rows of its refused file

**Found by.** An independent tester (a model).

**How it showed.** Final results had 1,780 and 1,740 of 900 rows. In one, a spool with a backlog took the copy first. In the other, the rows had been
kept, and the copy was refused too.

**Cause.** `dismiss` looked only at later files, and kept rows waited again only for a file that was taken whole.

**Fix.** An earlier namesake that fits makes `dismiss` refuse. A file whose rows are listed but for those set aside makes kept rows wait again.

**Test.** `crates/catalog/tests/state/guessed_copies.rs`: `an_operator_decides_on_a_namesake_...` and
`rows_that_were_kept_wait_again_for_a_copy_that_is_refused_too`.

**Cost.** `dismiss` is refused somewhat more often.

**Since.** The third rules no longer guess: see [mended-copies.md](../mended-copies.md).
