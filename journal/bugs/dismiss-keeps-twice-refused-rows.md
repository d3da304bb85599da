# Two refused tries of one file both counted

**Found by.** An independent tester (a model).

**How it showed.** `07.csv` was refused and kept. `07-2.csv` was refused too, and after `dismiss` the final result had 1,765 rows of 885.

**Cause.** Among refused files, only a namesake could be a copy.

**Fix.** `dismiss` no longer goes by names or counts. It withdraws a refused file only if another has all its rows, and otherwise asks. See
[mended-copies.md](../mended-copies.md).

**Test.** `crates/catalog/tests/state/mending.rs`: `rows_that_were_kept_wait_again_for_a_second_try_that_is_refused_too`. Without the fix `dismiss`
kept 21 rows of 11.

**Cost.** `dismiss` needs `--keep-rows` more often.
