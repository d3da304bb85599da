# `dismiss` withdrew the good rows of another window

**Found by.** An independent tester (a model).

**How it showed.** A collector called every file `data.csv`. One with 890 rows of a window and 10 of the next was refused. `dismiss` of the later
window took the next `data.csv` for its mended copy, and the first window was final with no rows.

**Cause.** A namesake with as many rows in the one window passed for a copy. And once rows were kept, every later file of that name made their windows
wait again.

**Fix.** A copy must have the refused file's rows in every window, and no more than those that were set aside. Its name must be the same or say
`mended`, `fixed` or `corrected`, and no other sound file nearby may have it. In any other case `dismiss` is refused, and names the digest to
withdraw. Kept rows wait again only for a new file that could hold most of them, under any name.

**Test.** `crates/catalog/tests/state/guessed_copies.rs`: `a_later_file_passes_for_the_mended_copy_only_if_...`, `rows_that_were_kept_wait_again_...`.

**Cost.** An operator has to decide more often. The log sees no rows, so a collector's first two files can still be taken for each other if their
names and their counts in every window agree.

**Tried.** Never withdrawing without an operator's word was weighed. It would break the steps that release 0.4.0 documents.

**Since.** The third rules no longer guess: see [mended-copies.md](../mended-copies.md).
