# A refilled window lacks a pusher's receipt for good

**Found by.** `xorcast-sim --service --seed 178`, in which more than s disks are lost.

**How it showed.** A window had a pushed receipt, expired, and was called whole again. It then waited for that receipt until the run ended.

**Cause.** The window had not expired. The leader gave up a later window's manifest, which had other boxes' late rows of it, and struck out the receipts of all that manifest's sources.
The pusher had nothing of that window in it, and had just been told that its receipt was taken.

**Fix.** A manifest's head names its sources by window, and only those owe a receipt again.

**Test.** `sealing::late_rows_in_a_manifest_that_is_given_up_cost_no_other_source_its_receipt` of `catalog`, and the seed.

**Failed attempt.** The seed once passed because other changes had shifted its run, and was wrongly listed as mended.
