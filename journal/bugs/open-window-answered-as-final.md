# The open window of a table without receipts was answered as final

**Found by.** An independent tester (a model).

**How it showed.** A query over it exited with 0 and no notice.

**Cause.** Being open showed only as a lacking receipt.

**Fix.** A query of an open window that has rows lacks its pushers' receipts, whether or not the table uses any.

**Test.** `crates/catalog/tests/state/queries.rs`: `a_query_of_the_open_window_is_refused_even_if_the_table_has_no_receipts`.

**Cost.** Nothing measurable.
