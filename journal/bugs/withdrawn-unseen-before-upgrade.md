# A file that was withdrawn under 0.4.0 before it came counted when it turned up

**Found by.** An independent tester (a model).

**How it showed.** The final result had 1,799 of 900 rows.

**Cause.** 0.4.0 only struck such a file off, as `declare-lost` does, and the entry that starts the new rules left it so.

**Fix.** That entry now reads the audit trail. A file is withdrawn if the deed gives its digest, or if nothing else can have struck it off. Otherwise
the log keeps the withdrawn names, and refuses the file if it comes under one of them.

**Test.** `crates/catalog/tests/state/withdrawals.rs`: `a_file_that_0_4_0_withdrew_before_it_came_stays_out_and_one_that_was_declared_lost_counts`.
The file was listed before.

**Cost.** A deed that has left the audit trail, 20,000 entries ago, is not seen.
