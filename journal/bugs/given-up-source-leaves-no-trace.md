# A source that was given up left no trace

**Found by.** An independent tester (a model).

**How it showed.** A final result lacked all of `@south`, and named nothing.

**Cause.** `given_up` dropped a source that had no box.

**Fix.** The pin has `NO_BOX` and the names, which `given_up_boxes` shows.

**Test.** `debts::a_source_that_has_come_through_no_box_leaves_a_trace` of `input`.

**Cost.** A roll-up shows only `@`.
