# A source that resumed owed its pause

**Found by.** An independent tester (a model).

**How it showed.** Queries of those windows were refused.

**Cause.** Feeding again erased that it had been stopped.

**Fix.** It is excused from the windows that other sources have closed by then, up to the first of which it delivers a file.

**Test.** `debts::a_source_that_resumes_does_not_owe_its_pause` of `input`.

**Cost.** Later results of the pause name its box in `given_up_boxes`.
