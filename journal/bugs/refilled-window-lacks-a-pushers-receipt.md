# A refilled window lacks a pusher's receipt for good

**Found by.** `xorcast-sim --service --seed 178`, in which more than s disks are lost.

**How it showed.** A window had a pushed receipt, expired, and was called whole again. It then waited for that receipt until the run ended.

**Cause.** Not found. The trace shows no receipt after the expiry, so the simulated collector may be at fault.

**Fix.** None. The seed passed for a while, because other changes shifted its run, and was then wrongly listed as mended.

**Test.** `crates/sim/tests/service.rs`: `known_issue_a_refilled_window_can_lack_a_pushers_receipt_for_good`.
