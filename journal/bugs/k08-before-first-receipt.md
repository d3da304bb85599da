# A query took the time before the first receipt for empty

**Found by.** An independent tester (a model).

**How it showed.** A known source was down with a window's rows, and the table's first receipt was for the next. A query over both said 20 of 30, with
no notice.

**Cause.** No window was owed before the first receipt.

**Fix.** While a source that has not vouched for that time is down, the query is refused. With all of them up it is answered, and says that no receipt
covers that time. `declare-lost` ends both.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_query_learns_who_has_not_vouched_for_the_time_before_the_first_receipt`.

**Cost.** A notice on queries that start before the table did.

**Tried.** Refusing always. On a table's first day no query over that day could then be answered.
