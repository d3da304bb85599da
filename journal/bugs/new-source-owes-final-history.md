# A new source owed history that was final before it came

**Found by.** An independent tester (a model).

**How it showed.** After `start-feeding`, queries and reruns of loaded history were refused: of all windows if they had run in a batch, and otherwise of the empty ones. A stream owed that history again after one break, even once it was answered.

**Cause.** Only a job that was submitted alone marked its windows as final, and only those with a record. And a break leaves all earlier time untrusted for good.

**Fix.** Both ways to pin a job call one function. A table's loads keep the times that were final, in one set for each stretch between two new sources. A loss that has been answered no longer counts against the time before a source began.

**Test.** `nor_does_it_owe_those_that_became_final_in_a_batch` in `crates/book/tests/state/new_sources.rs`, `a_new_source_owes_no_empty_window_that_was_final` in `crates/input/tests/rules/loads.rs`, and `a_stream_owes_the_history_before_it_only_until_its_loss_is_answered` in `streams.rs` there.

**Cost.** A few bytes for each run of final time. What became final in those ways under 0.8.0 is still owed.

**Left as it is.** History that is loaded after a collector came needs its excuse. It may have a backlog of that time, and nothing shows that it has none.
