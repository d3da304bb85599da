# A query skipped the windows that a new collector owed

**Found by.** An independent tester (a model).

**How it showed.** It was final with 30 of 50 rows.

**Cause.** The table's first receipt was sought only among sources that still feed.

**Fix.** Stopped ones count too.

**Test.** `debts::a_query_needs_the_windows_that_a_new_collector_owes_since_the_old_one_stopped` of `input`.

**Cost.** None.
