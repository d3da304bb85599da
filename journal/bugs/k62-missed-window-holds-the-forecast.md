# One missed window held a key for the whole lookback

**Found by.** An independent tester (a model).

**How it showed.** A collector that was down sent no receipt for that time. Only `declare-lost` ended the hold.

**Cause.** A box that was back and owed a window was taken to be sending it, for ever.

**Fix.** It is waited for during two windows, and longer only while it delivers.

**Test.** `handled_history_holds_a_key_while_its_backlog_may_come_and_no_longer` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** A backlog that begins later than that can raise a cleared warning again.
