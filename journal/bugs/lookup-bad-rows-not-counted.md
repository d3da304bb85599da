# A lookup table's bad rows were in no `set_aside_rows`

**Found by.** Reading.

**How it showed.** A join lacked a meter, and its result said that nothing was set aside.

**Cause.** A version did not keep the count.

**Fix.** It does from cluster version 2 on, and each job that reads it adds that.

**Test.** `spool::resending::a_job_counts_the_bad_rows_of_its_lookup_table` of the process tests.

**Cost.** Versions from before the upgrade count none.
