# A reboot held another box's feeder for four weeks

**Found by.** An independent tester (a model).

**How it showed.** The feeder had been short in the one window for which another box sent no receipt.

**Cause.** A box that was back and owed a window was taken to be sending it, for ever.

**Fix.** It is waited for during two windows, and longer only while it delivers.

**Test.** `handled_history_holds_a_key_while_its_backlog_may_come_and_no_longer` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** A key that was short during another box's outage is still held for those two windows.
