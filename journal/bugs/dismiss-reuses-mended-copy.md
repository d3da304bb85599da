# One mended copy took out two refused files, one after the other

**Found by.** An independent tester (a model).

**How it showed.** Two files called `data.csv` were refused, and one was mended. `dismiss` was refused, the operator withdrew that one as advised, and
the next `dismiss` withdrew the other's 880 good rows.

**Cause.** A copy had to fit the name of only one refused file, among those that were still listed.

**Fix.** `dismiss` no longer goes by names or counts. It withdraws a refused file only if another has all its rows, and otherwise asks. See
[mended-copies.md](../mended-copies.md).

**Test.** `crates/catalog/tests/state/mending.rs`: `the_mended_copy_of_one_file_does_not_take_out_its_namesake`. Without the fix `dismiss` left 12
rows of 22. `crates/xorcast/tests/processes/spool/refusals.rs`: `a_mended_copy_is_known_by_its_rows_and_by_nothing_else`.

**Cost.** `dismiss` needs `--keep-rows` more often.
