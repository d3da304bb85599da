# ANY and ALL compared every row with every row

**Found by.** An independent tester (a model).

**How it showed.** `a = ANY (SELECT b FROM r)` had no answer after 40 s on 900,000 rows, where `IN` took 1.5 s.

**Cause.** DataFusion makes them tests of `EXISTS` that have no key.

**Fix.** `= ANY` is `IN`, and `<> ALL` is `NOT IN`. For an order, a subquery without outer columns is first cut down to its extreme and a NULL. `=
ALL` and `<> ANY` are as before.

**Test.** `any_and_all_do_not_compare_every_row_with_every_row`, and `tests/sql/generated_check.py`.

**Cost.** Nothing measurable.
