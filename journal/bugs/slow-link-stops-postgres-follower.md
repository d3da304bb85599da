# An upload of over five minutes never reached PostgreSQL

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** 690 kB at 16 kbit/s was cancelled after 300 s, again and again.

**Cause.** The follower set a fixed `statement_timeout`. Its own limit also went by the bytes of the Parquet, though PostgreSQL and a webhook are sent text.

**Fix.** Each destination says how many bytes it may send, and all limits grow by that. TCP's probes now free the lock of a follower whose machine has died.

**Test.** `xorcast/src/follow/postgres.rs`: `the_servers_limits_leave_time_for_the_rows_to_arrive`.

**Cost.** The rows are turned into text once more, to be counted.
