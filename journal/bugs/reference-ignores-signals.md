# `reference` ignored SIGTERM while it planned

**Found by.** An independent tester (a model).

**How it showed.** It went on with a long expression.

**Cause.** The command read its files and planned on the thread that listens for signals. So did `run`, `demo`, `bench` and `audit verify`.

**Fix.** That work has a thread of its own.

**Test.** `reference_ends_on_a_signal_while_it_plans` in `crates/xorcast/tests/processes/one_shot.rs`.

**Cost.** Nothing measurable.
