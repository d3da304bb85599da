# A file that was sent again for a new column could expire at once

**Found by.** An independent tester (a model).

**How it showed.** In a test of the log: the new listing expired a day after the first copy, however shortly before that it came.

**Cause.** Reading a file again did not restart its windows' retention.

**Fix.** It does, as a new file does.

**Test.** `crates/catalog/tests/state/repeats.rs`: `a_file_that_is_read_again_is_kept_as_long_as_a_new_one`.

**Cost.** Nothing measurable.
