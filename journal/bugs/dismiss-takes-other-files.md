# `dismiss` still took the wrong file for a mended copy

**Found by.** An independent tester (a model).

**How it showed.** Three ways, each with exit code 0. Another collector's `07.csv` on the same box made it withdraw 880 good rows. `07-3-mended.csv`
made it withdraw `07.csv` beside `07-3.csv`. One `data-mended.csv` stood for three refused files called `data.csv`.

**Cause.** It looked at all of a box's files, took any name that contained a word such as `mended`, and judged each refused file by itself.

**Fix.** A copy must be from the same source, add just that word, and fit the name of no other refused file. Otherwise `dismiss` is refused, and the
operator decides.

**Test.** `crates/catalog/tests/state/guessed_copies.rs`: `an_operator_decides_on_a_namesake_from_another_collector_or_one_that_was_taken_first`,
`one_mended_copy_does_not_stand_for_several_refused_files`, and two more names in `a_later_file_passes_for_the_mended_copy_...`.

**Cost.** A copy that comes through another folder, or by `ingest`, needs a `withdraw` of the refused file.

**Tried.** This is the third narrowing of one guess from names and counts. If it fails again, `dismiss` should stop guessing, and always leave listed
rows to `withdraw` or `declare-lost`.

**Since.** The third rules no longer guess: see [mended-copies.md](../mended-copies.md).
