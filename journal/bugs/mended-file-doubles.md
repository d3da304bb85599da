# The remedy for a refused file doubled its rows

**Found by.** An independent tester (a model).

**How it showed.** A file had 20 of 900 rows without a time. It was reported as refused, mended as the manual says, and the final result had 1,780
rows.

**Cause.** Its 880 good rows had been listed, though the file was not acknowledged, and `dismiss` left them.

**Fix.** `dismiss` looks at the box's later files in the window. A namesake with all the rows takes the file's place. If no more than the rows that
were set aside has come, the good rows stay. Anything else is refused, with the two ways on. A whole copy that comes after a dismissal holds the
window back again.

**Test.** `crates/catalog/tests/state/guessed_copies.rs`: `the_good_rows_of_a_file_with_many_strays_count_once_however_it_is_mended`.
`crates/xorcast/tests/processes/spool/refusals.rs`: `a_file_with_many_wild_times_keeps_its_good_rows_and_its_mended_copy_counts_once`.

**Cost.** Provisional results have the good rows twice between the mended file and `dismiss`. A whole copy under an unrelated name, sent after the
operator kept the rows, counts as any other file does.

**Tried.** Refusing such a file whole. One meter in 50 with a dead clock then had all its collector's files refused, and `dismiss` gave a final result
with none of their rows. Withdrawing the rows when a namesake comes, with no operator: collectors reuse names. Going by the count of rows alone: a
collector's files often have equal counts.

**Since.** The third rules no longer guess: see [mended-copies.md](../mended-copies.md).
