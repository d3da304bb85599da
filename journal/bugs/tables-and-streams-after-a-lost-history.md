# Three gaps in what tables and streams presume of a lost history

**Found by** reading the code.

**How it showed.** A table that was made again did not count on boxes that were down. A stream that the backup did not know vouched for windows that it had written ahead. A clock that was fast at a restore stopped streams' receipts until that time came.

**Cause.** `create` had a partial copy of `heir_mut`. The distrust left out the lead. Nothing could move its time.

**Fix.** `create` calls `heir_mut`. A stream's first words add their lead. `confirm --clock` moves the loss to the present.

**Test.** The last three in `crates/input/tests/rules/recovery.rs`.

**Cost.** After a forced recovery that lost commits, each new table waits for boxes that are down, until `table stop-feeding`.

**Tried.** Weighed: moving the time whenever the grid's clock is earlier. A slow clock would then make short results final.
