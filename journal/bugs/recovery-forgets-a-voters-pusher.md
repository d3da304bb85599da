# A forced recovery forgot who pushed to a voter

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 10 of 20 rows.

**Cause.** Only its own box kept word of a pusher, and a recovery follows the loss of the voters' disks.

**Fix.** Most boxes keep a voter's.

**Test.** Only the tester's script.

**Cost.** A pusher's first receipt waits for them.
