# Differences from DuckDB gave other answers without a word

**Found by.** An independent tester (a model).

**How it showed.** `0x10` gave 10. A computed negative start of `substr`, a backslash in a computed `LIKE` pattern, `$` in a computed replacement,
splitting of or at empty text, `%y` of 69, `%c`, `%x`, `%n`, and NULL items in `array_has_any` gave other answers than DuckDB. `ts::VARCHAR LIKE
'2027-01-05 10%'` found no row. A percentile of one month was 30 days.

`list_sum` added integers and decimals as floats, and `list || NULL` gave a list.

**Cause.** DataFusion and Arrow follow other rules, and the manual only listed most of them.

**Fix.** They give DuckDB's answers (`sql/strings.rs`, `sql/as_text.rs`). Letters straight after a number are refused, and months in a percentile or a
`DISTINCT` aggregate fail the job.

**Test.** Cases in `tests/sql/expressions.test` and `times.test`, `what_would_be_passed_over_or_misread` and `months_do_not_become_days`. Like
statements gave the wrong answers on the program before the fix.

**Cost.** A timestamp cast to text now has a space where it had a `T`.
