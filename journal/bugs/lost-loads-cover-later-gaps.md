# Giving up loads covered later withdrawals and gaps

**Found by.** Reading.

**How it showed.** After one `declare-lost --source @load`, no gap in the past was ever named again.

**Cause.** Only a time was kept.

**Fix.** The word keeps its position and the span that was loaded. It does not hold beside a window that was emptied since, or after one that was loaded outside that span (`input/src/lost_loads.rs`).

**Test.** `loads::giving_up_loads_covers_no_later_withdrawal_and_no_later_gap` of `input`.
