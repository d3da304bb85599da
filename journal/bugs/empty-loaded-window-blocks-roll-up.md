# An empty window of loaded history blocked its roll-up

**Found by.** An independent tester (a model).

**How it showed.** The roll-up stayed provisional for good.

**Cause.** The scheduler found only windows that have a record.

**Fix.** It also finds those that loads vouch for, if no source owes them.

**Test.** `loads::an_empty_window_inside_a_load_gets_a_result_unless_a_file_beside_it_is_withdrawn` of `input`.

**Cost.** Each such window is a job.
