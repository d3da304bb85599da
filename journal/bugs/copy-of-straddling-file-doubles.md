# A copy with a row in an unfinished window doubled a final one

**Found by.** An independent tester (a model).

**How it showed.** A file reached into the next window. Its copy came through another box, and the first window was final twice over with no question.

**Cause.** The [rule for equal files](../equal-files.md) looked only at a file's last window.

**Fix.** It looks at all of them.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `a_copy_is_in_doubt_though_only_the_first_of_its_windows_was_final_or_stood_in_for`.

**Cost.** If two boxes have equal files with late rows, and that window runs again between the two, an operator is asked.
