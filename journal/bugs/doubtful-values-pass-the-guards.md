# Values that one spelling refuses passed in another

**Found by.** An independent tester (a model).

**How it showed.** `12.000` as Parquet text was 12, `1.90001e+12` was an ID, `%s` after `%M` went to 1970, and a TIME lost its offset.

**Cause.** Each guard sat in one format or spelling.

**Fix.** All formats share the guard for thousands. A small `e` is exact from R and rounded from `%g`, so it needs a cell with more digits in its column. The other two are refused.

**Test.** `crates/table/tests/guesses.rs`: `a_doubtful_value_is_refused_in_every_spelling`. Two cases of `values.rs`, which took a lone number of that form, now expect the refusal.

**Cost.** A batch of R's that has only round numbers of that size is refused.
