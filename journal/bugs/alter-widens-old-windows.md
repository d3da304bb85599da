# `table alter` could widen the rerun of a window that kept older SQL

**Found by.** Reading.

**How it showed.** Not seen in a run.

**Cause.** Only each schedule's present SQL was planned under the new definition.

**Fix.** So is the SQL that any window with readings keeps. The refusal names the window to backfill from.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_tables_scheduled_queries_include_those_that_its_windows_keep`. It was written with the fix, and
not run without it.

**Cost.** Nothing measurable.
