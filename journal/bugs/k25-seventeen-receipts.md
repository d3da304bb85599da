# Files of a backlog waited though receipts named them

**Found by.** An independent tester (a model).

**How it showed.** Without leases, some files of 24 windows waited 90 s.

**Cause.** The spool remembered its last 16 receipts.

**Fix.** It remembers their last 20,000 lines, however many receipts those are.

**Test.** `crates/spool/src/readiness.rs`: `the_names_of_a_long_backlog_of_receipts_are_all_kept`.

**Cost.** Nothing measurable.
