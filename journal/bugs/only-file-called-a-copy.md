# The only listing of a file was called a copy

**Found by.** An independent tester (a model).

**How it showed.** A copy had been withdrawn from one box. When a third took the place of the departed first, the operator was told to withdraw that too.

**Cause.** The new [rule for equal files](../equal-files.md) asked about any bytes that had been withdrawn anywhere.

**Fix.** It does not ask about a file that takes the place of one that counted.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `a_file_that_takes_the_place_of_the_only_one_is_no_copy_of_one_that_was_withdrawn`.

**Cost.** None.
