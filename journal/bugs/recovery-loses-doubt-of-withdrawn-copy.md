# A recovery left a copy of withdrawn bytes out of doubt

**Found by.** The naive model. An independent tester (a model) then showed it on real processes.

**How it showed.** A recovery lost both a new key and later withdrawals. In about half of the windows, another source's copy of the withdrawn file counted in a final result.

**Cause.** Only a table with a key puts such copies in doubt, and boxes hand their cautions in in any order.

**Fix.** When a recalled alteration brings a key, the copies of all files that were withdrawn or recalled since are put in doubt.

**Test.** `a_recovery_leaves_no_copy_of_withdrawn_bytes_out_of_doubt` in `crates/naive/tests/histories.rs`.

**Cost.** A withdrawal from just before the lost key counts too, so an operator may be asked about a copy needlessly.

**Tried.** Weighed, and not built: sorting the cautions by position. A box that returns late would still bring its own out of order.
