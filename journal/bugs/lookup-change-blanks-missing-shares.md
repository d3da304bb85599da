# A new meter in a lookup table hid an outage

**Found by** an independent tester (a model).

**How it showed.** After any new version of a lookup table, feeders that lacked half or all of their readings had no share.

**Cause.** The fix for [moved meters](k29-switch-reads-as-missing.md) refused every comparison across such a change.

**Fix.** A result that may lack input is compared with those from before the change, if they tell more than those since. A move gives one key what it takes from another. So a fall counts if it is larger than the gains of all keys together, and is unknown otherwise. The column `missing_share` follows from cluster version 2 on.

Running the earlier windows again with the new version would be exact, but takes five more jobs and their input. Comparing the two versions' rows says nothing of a key that another join gives.

**Test.** The class `Shares` in `tests/results/history_check.py`.

**Cost.** A query of such a result's `missing_share` counts all of its keys.
