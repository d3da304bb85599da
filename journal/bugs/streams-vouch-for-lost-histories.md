# Streams vouched for rows that went in a recovery or a restore

**Found by.** An independent tester (a model).

**How it showed.** Late meters, held rows or a young stream made windows final with as few as 10 of 500 rows. So did a box that the log had forgotten to be a holder. The scripts were `one-late-meter-makes-lost-windows-final`, `late-meters-vouch-for-rows-lost-in-restore`, `held-rows-vouch-for-rows-lost-in-recovery`, `recovery-forgets-who-holds-rows` and `restore-lets-new-stream-vouch-for-lost-window`.

**Cause.** Any rows that spanned a window earned its receipt.

**Fix.** No stream of the table vouches for a window that had begun. After a recovery, every box counts as a holder until it has spoken.

**Test.** The two tests named `after_a_...` in `crates/input/tests/rules/recovery.rs`.

**Cost.** Those windows need `declare-lost`. Each box says one word for each named stream. Only the restore of a known stream is mended under cluster version 1.
