# A `CASE` nested with operators or calls between was never planned

**Found by.** Reading.

**How it showed.** Planning doubled with each level, and took 2 to 15 s at 14.

**Cause.** DataFusion finds the type of each part of a `CASE` twice, and tries its tests out to learn whether it can be NULL.

**Fix.** From the fourth such level on, a part gets a `TRY_CAST` to its own type, which DataFusion does not look into. A deep test is compared with
`TRUE`, a form that it does not try out. Thirty levels take 0.2 s.

**Test.** `a_case_may_nest_deeply_with_operators_and_calls_between` in `crates/query/tests/query/long_sql.rs`. With half of the fix it did not end in
400 s.

**Cost.** Nothing for a shallower `CASE`.
