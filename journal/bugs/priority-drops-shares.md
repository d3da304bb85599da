# Setting a schedule again dropped its key

**Found by.** An independent tester (a model).

**How it showed.** The manual's `schedule set --priority 10` removed `--key` and `--count`, and a silent feeder was then shown as whole.

**Cause.** A second `set` kept only the first window and the priority.

**Fix.** Every option that is left out is kept. The key goes only if the new output lacks its columns, and the command says so. The example forecaster
no longer turns an unknown share into 0.

**Test.** `crates/node/tests/node/shares.rs`: `a_schedule_that_is_set_again_keeps_what_is_left_out`.

**Cost.** A script that dropped a lookback by leaving it out must pass `--lookback 0`.
