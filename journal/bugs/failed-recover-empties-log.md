# A forced recovery that failed left an empty log that outranked the real ones

**Found by.** An independent tester (a model).

**How it showed.** With one voter wiped and two still down, `cluster recover` failed. Once all were up, a second one left no tables and no files.

**Cause.** A box without a log wrote a first entry under the next epoch before it had won, and kept it.

**Fix.** `succession::plan` refuses from a survey, before anything is written. The entry that names the voters stays in memory until the election is
won, and votes compare logs without it. A stored log with only its first entry is read as empty.

**Test.** `a_recovery_that_is_tried_while_most_voters_are_down_leaves_nothing` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.

**Tried.** See [forced-recovery.md](../forced-recovery.md).
