# A pushed file that waited was stored by its table's old definition

**Found by.** An independent tester (a model).

**How it showed.** A file waited behind four large ones while its table was made anew with its columns in another order. Its values landed in the
wrong column of a final result.

**Cause.** The definition was read before the wait, and the position that the log checks it by after.

**Fix.** A file reads the position and then the definition, once its turn has come. Each pass of a history file, and a lookup table's load, checks the
definition again.

**Test.** `a_file_that_waits_for_its_turn_is_read_by_the_definition_that_the_table_has_then` in `crates/node/tests/node/pushes.rs`.

**Cost.** One more read of the log for each pushed file.
