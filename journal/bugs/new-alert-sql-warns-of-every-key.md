# New SQL warned of every healthy feeder

**Found by.** An independent tester (a model).

**How it showed.** An alert was changed from `--when` to a WHERE.

**Cause.** The old SQL's result was judged by the new terms.

**Fix.** Only results of the present SQL are judged.

**Test.** `new_terms_do_not_judge_a_result_of_earlier_sql` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** After a change, nothing is judged until the next window's result.
