# The mended copy of an unreadable file took out its namesake

**Found by.** An independent tester (a model).

**How it showed.** Two files called `data.csv` were refused, one as unreadable. That one was mended, and `dismiss` withdrew the other's 880 good rows.

**Cause.** The names that a copy might fit were only those of refused files with listed rows.

**Fix.** `dismiss` no longer goes by names or counts. It withdraws a refused file only if another has all its rows, and otherwise asks. See
[mended-copies.md](../mended-copies.md).

**Test.** `crates/catalog/tests/state/mending.rs`: `the_mended_copy_of_one_file_does_not_take_out_its_namesake`.

**Cost.** `dismiss` needs `--keep-rows` more often.
