# A schedule with an accent had no `/v1/result/output`

**Found by.** An independent tester (a model).

**How it showed.** For `last-süd` it gave 500.

**Cause.** The job's ID went into a header as ASCII.

**Fix.** It goes as UTF-8, as the manual says.

**Test.** `api::a_schedule_with_an_accent_has_its_output`.

**Cost.** Nothing measurable.
