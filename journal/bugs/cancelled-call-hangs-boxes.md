# One slow call held its boxes after it was cancelled

**Found by.** An independent tester (a model).

**How it showed.** `btrim`, `regexp_count` and `array_has_any` of values with a million letters or items kept the boxes busy long after the
statement's timeout, and later queries got no answer.

**Cause.** Only `levenshtein` had a bound on its work, and a call could not be stopped.

**Fix.** Each function declares its steps for a row, as [it does its bytes](swelling-call-kills-boxes.md). A row past the limit fails the job, and a
call looks between pieces of its rows whether it is cancelled.

**Test.** `a_call_that_would_take_hours_is_not_made`.
Release 0.4.0 gave no answer in 25 s to its `regexp_count`. The tester's script failed before it, and holds now.

**Cost.** Nothing measurable.
