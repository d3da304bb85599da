# A lone `strftime(ts, '%.f')` of a result read back as NULL

**Found by.** Reading.

**How it showed.** For a whole second it gives empty text, which `results.NAME` took for NULL.

**Cause.** `strftime` was listed as never making empty text.

**Fix.** It may, if its pattern has nothing but that code.

**Test.** `the_sql_tells_what_an_empty_cell_is` in `crates/query/src/empty_cell.rs`. It failed without the fix.

**Cost.** Such a result is refused, as [others](lone-null-result-unreadable.md) that may be either are. No fix is possible for those, since committed
bytes do not say which was meant: `known_issue_a_lone_empty_cell_may_be_null_or_empty_text`.
