# With s voters dead, a start waited and gave no reason

**Found by.** An independent tester (a model).

**How it showed.** With two of five voters dead, a power cut or a restart left no leader, and `log_obstacle` was null.

**Cause.** A start needs three quarters of the voters, and only the boxes were counted for the reason.

**Fix.** `status` and `doctor` name the voters, and say that recovery may be forced. **The wait remains.** No box can tell dead voters from ones that
are cut off and hold a commit which a restarted voter has forgotten.

**Test.** `a_start_that_lacks_voters_says_so_and_can_be_forced` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.

**Tried.** A start by a bare majority and the witnesses was weighed. It trusts the disk of the one box that witnessed a file.
