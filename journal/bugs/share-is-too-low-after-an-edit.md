# A missing share was too low after an edit

**Found by.** An independent tester (a model).

**How it showed.** Half of a key's meters were dead, the SQL gained a comment, and one more died. Its share was 4%, and not 52%.

**Cause.** A higher count from before the change only ruled out a share of 0. Any other lower bound was given as the share.

**Fix.** The share is null while the highest count is one by other SQL or lookup tables.

**Test.** `a_fall_since_a_change_is_no_share_while_the_count_was_higher_before_it` in `crates/book/src/shares.rs`.

**Cost.** Such a key has no share until `accept-counts`, or with `--expected`.
