# A result that lacked a new source had a missing share of 0

**Found by.** An independent tester (a model).

**How it showed.** `@north` was announced and had not delivered.

**Cause.** Shares went by boxes, and that source had come through none.

**Fix.** `NO_BOX` stands for such sources.

**Test.** `debts::a_source_that_has_come_through_no_box_leaves_a_trace` of `input`.

**Cost.** None.
