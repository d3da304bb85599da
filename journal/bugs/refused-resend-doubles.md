# A file that was listed and refused counted beside its mended copy

**Found by.** An independent tester (a model).

**How it showed.** The final result had 1,800 rows for 900. A file of which 0.4.0 had taken a part did the same after the upgrade.

**Cause.** A refusal left earlier listings as they were, and so did `dismiss`.

**Fix.** Such a refusal holds its windows back. `dismiss` withdraws the rows if a later file of that name has no fewer, and is refused otherwise, with
the two ways on.

**Test.** `crates/catalog/tests/state/guessed_copies.rs`: `the_listed_rows_of_a_refused_file_do_not_count_beside_its_mended_copy`.

**Cost.** Nothing measurable.

**Tried.** Always withdrawing them. Rows that were acknowledged would go where no mended file has come.

**Since.** The third rules no longer guess: see [mended-copies.md](../mended-copies.md).
