# A box that came to lead at once kept its old settings

**Found by.** A test that failed now and then.

**How it showed.** `a_voter_does_not_start_again_while_the_log_needs_it` failed in 2 of 8 runs: the box never started again.

**Cause.** A box has [caught up once the leader has answered it](two-reimaged-boxes-run-old-s.md). One that won the first election took its own word, before it had asked anyone.

**Fix.** A leader asks the other voters.

**Test.** That test, in `crates/xorcast/tests/processes/deployment/settings.rs`. It shows this only when that box wins. It then passed 24 of 24 runs.

**Cost.** One request to each voter, if a box leads straight after its start.
