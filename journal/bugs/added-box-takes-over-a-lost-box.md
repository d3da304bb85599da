# After a restore, a new box passed for a lost one

**Found by.** An independent tester (a model).

**How it showed.** Its receipts made windows final without the old box's collector.

**Cause.** A box without a successor kept its number, which `cluster apply` later gave out.

**Fix.** It always gets a number from 10,000 up.

**Test.** That in `crates/backup/src/successors.rs`.

**Cost.** Such a box has another name, which `restore` prints.
