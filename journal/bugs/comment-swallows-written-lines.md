# A quote in a comment swallowed lines

**Found by.** An independent tester (a model).

**How it showed.** 100 lines below `# conduit=4"` got a 204, and were not stored.

**Cause.** The library honoured quotes and escapes in comments.

**Fix.** A comment ends at its line break.

**Test.** `crates/table/tests/writes.rs`: `a_quote_or_a_comment_takes_no_other_line_with_it`.

**Cost.** None.
