# A query gave 0 as final while a box held answered rows

**Found by.** An independent tester (a model).

**How it showed.** The table had never had a receipt.

**Cause.** An empty window was missed only from the first receipt on.

**Fix.** It is also missed while a box may hold rows of a stream.

**Test.** `debts::a_query_needs_an_empty_window_of_which_a_box_may_hold_rows` of `input`.

**Cost.** None.
