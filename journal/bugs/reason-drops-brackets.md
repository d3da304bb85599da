# A failure's reason misquoted the SQL

**Found by.** An independent tester (a model).

**How it showed.** `kw / (kw - kw)` was quoted as `kw / kw - kw`.

**Cause.** DataFusion prints expressions without brackets.

**Fix.** An operand gets them where its operator binds less tightly.

**Test.** `crates/query/src/explain.rs`: `an_expression_keeps_the_brackets_that_it_needs`.

**Cost.** Nothing measurable.
