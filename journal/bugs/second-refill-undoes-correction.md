# A second short refill replaced a result that the first had left alone

**Found by** an independent tester (a model): `second-refill-undoes-correction`.

**How it showed.** A result had a loaded correction. Its window was filled again without that, expired, and was filled once more: 9 kW became 9,007.

**Cause.** When the short refill expired, it became the measure of what the window had had.

**Fix.** The window remembers that a short refill expired. Only a backfill replaces its result from then on.

**Test.** `a_second_refill_needs_the_loaded_file_that_the_first_lacked`.

**Cost.** Such a window needs a backfill even if a third refill is whole.

**Tried.** Keeping the earlier sum of files. The naive model showed at once that a result of the refill then turns outdated when its input expires.
