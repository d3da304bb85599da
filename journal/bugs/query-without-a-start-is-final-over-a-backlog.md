# A query without a start was final over a backlog, and no answer told of readings that were given up

**Found by.** Reading.

**How it showed.** `WHERE ts < X` gave 2 as final, and 3 once the collector had sent an earlier window. Over a window that was declared lost, `/v1/sql` and PostgreSQL gave the short sum with no word.

**Cause.** Such a range was taken to [ask for what there is](query-is-final-before-the-first-receipt.md). And only the job had the boxes that were given up.

**Fix.** A range without a start holds every range with one, so it is provisional whenever one of those is. A notice names what was given up. `export` and `sql` do not take that notice for a doubt.

**Test.** `a_range_without_a_start_is_provisional_while_a_backlog_may_come`, and the next, in `crates/xorcast/tests/processes/sql.rs`.

**Cost.** Such a query is answered, but marked, until each source has been excused once for the time before it began.

**Weighed.** Asking the boxes whether their spools hold a backlog. A pusher, or a collector that has yet to write it, looks the same with one as without.
