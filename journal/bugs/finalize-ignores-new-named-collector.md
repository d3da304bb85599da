# Finalizing shut new collectors out of a table

**Found by.** An independent tester (a model).

**How it showed.** Every box fed a table of 0.7.0 through an `@` folder. After `--finalize`, a window was final without a new collector's file and receipt.

**Cause.** Finalizing made a table `announced` if at most half of the boxes fed it, so that it would not begin to wait for silent ones. It did not count `@` folders.

**Fix.** Finalizing to version 4 makes no table `announced`. A better count would still have narrowed who may feed a table, on a guess. Tables that 0.8.0 has made so stay so.

**Test.** `finalizing_past_version_3_shuts_no_collector_out` in `crates/input/tests/rules/feeders.rs`.

**Cost.** A table of 0.7.0 that few boxes feed now waits for silent boxes, until it is altered to `sources = 'announced'`.
