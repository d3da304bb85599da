# `table infer` suggested a key that refused its own files

**Found by.** An independent tester (a model).

**How it showed.** A column without values became a VARCHAR, and part of the suggested key.

**Cause.** Every text column was taken for part of the key.

**Fix.** One with an empty cell is left out.

**Test.** `a_suggested_key_has_no_column_with_an_empty_cell` in `crates/table/tests/guesses.rs`.

**Cost.** None.
