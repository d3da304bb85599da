# A second test cleared a key without a rating

**Found by.** An independent tester (a model).

**How it showed.** An alert had two tests in a UNION, and its overloaded feeder lost its rating.

**Cause.** A key counted as tested if any branch had tested it.

**Fix.** An alert needs `--when`, which must be false in all of a key's rows, and the word for its lookup tables.

**Test.** `a_key_is_false_only_if_all_its_rows_are` in `crates/warn/tests/levels`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
