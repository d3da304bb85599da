# A cancelled scheduled job that was tried again could change its window's query

**Found by.** Reading.

**How it showed.** It was not seen on a cluster.

**Cause.** A window keeps the query of its first job that committed, in the order of their pins. An older job that committed later came first.

**Fix.** A scheduled job is not tried again once another of its window has followed it.

**Test.** `crates/catalog/tests/state/results.rs`: `a_scheduled_job_that_another_has_followed_is_not_tried_again`.

**Cost.** Nothing measurable.
