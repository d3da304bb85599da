# A backlog below a roll-up cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A collector came back with its newest window first. The warning was cleared, and its backlog raised it again.

**Cause.** Only the tables of the schedule that was read were asked what they owed, and a roll-up has none.

**Fix.** The boxes that a result lacks are passed up the chain, and what is owed is asked of all tables below.

**Test.** `handled_history_holds_a_key_while_its_backlog_may_come_and_no_longer` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** A key that was short in an outage is held for two windows after its box is back.
