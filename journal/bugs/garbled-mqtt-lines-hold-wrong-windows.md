# Garbled MQTT lines held other windows than their own

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 150 of 300 rows, and two sound ones were held.

**Cause.** The collector put garbled lines into a file of their own, ahead of the batch.

**Fix.** They stay at their place among the lines. Ending the file at each would have cost a sync for every bad line.

**Test.** `a_garbled_line_stays_at_its_place_and_spoils_no_other` in `crates/xorcast/src/collect/folder.rs`. Only the script was seen to fail.

**Cost.** A garbled line without a time holds all windows of its file, which has up to 1 MiB.
