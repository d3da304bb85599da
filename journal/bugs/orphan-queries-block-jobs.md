# A query whose box was cut off or died was never cancelled

**Found by.** An independent tester (a model).

**How it showed.** Two sessions with a `statement_timeout` of 5 s lost their box. 106 s later both queries still held the two places, and no other
query or job ran. `xorcast sql` left its query running after SIGHUP, and after an early SIGTERM.

**Cause.** Only the client's box knew of the connection, and it tried once to cancel.

**Fix.** A query's ID says whether a box waits for it. The leader fails such a query once nobody has asked about it for a minute. `xorcast sql` heeds
SIGHUP unless it runs under `nohup`, and waits to learn the ID that it must cancel.

**Test.** `a_slow_query_ends_once_no_box_waits_for_it_unless_it_is_detached` in `crates/node/tests/node/operations.rs`, and
`reference_ends_on_a_signal_while_it_plans` for SIGHUP. The early signal has none.

**Cost.** A client whose box is cut off for over a minute must ask again. A query of `/v1/queries` whose client dies runs to its end.
