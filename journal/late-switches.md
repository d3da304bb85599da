# A switch that is reported late

A window keeps the lookup versions of its first result, so that a late row never moves last week's load to today's feeders. But a switch is often reported after
some windows have run. Those stayed final and current on the old topology, and nothing said so.

`ingest` now names the results that keep the earlier version. `--effective-from T` records one fact: the present version holds from T. Whether a result is outdated is a function of that
(`book/src/backdating.rs`).

| Option | Outcome |
|---|---|
| Have `ingest` ask for a backfill of each schedule | A backfill also takes the present SQL and the other lookup tables. It misses a first job that is running, and the old result stays current until the new one commits |
| Put the time into the load's own entry | Loads come by three routes, and an operator learns of the need only from the first load's answer. A second command serves all, and can be repeated |
| Split the window in which T lies | A job reads one version. That window takes the new one, as it would have if the switch had been reported at once |

Tests: `schedule/src/history/backdating_tests.rs` and `xorcast/tests/processes/late_switch.rs`.
