# Small queries held up later schedules

**Found by.** An independent tester (a model).

**How it showed.** With 60 dashboards on the leader, the second schedule's result came 19 to 32 s after the close.

**Cause.** Small queries and the steps of later schedules shared one queue, first come, first served.

**Fix.** Small queries and queries of live results have their own threads, for plans too. So have the catalog's reads that may compare every result, which took the first schedule's. A queue by rank would not do, since running work cannot be interrupted, and a query of live results may take 30 s.

**Test.** `crates/model/src/cpu.rs`: `no_schedule_queues_behind_queries_or_chains`. It shows that the threads are apart, and not which work takes them.

**Cost.** More threads on a box that is asked, and their work can now run beside a background job's.
