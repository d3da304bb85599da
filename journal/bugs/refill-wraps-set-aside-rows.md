# After a refill, a result said that 2^64 - 1 rows were set aside

**Found by.** The simulator: seed 38 of `--service`, once other changes had shifted it. 0.6.0 has it too.

**Cause.** A file's set-aside rows are summed in each of its windows, under the name of its window before. When that one expires, the sum keeps the name. The refill then subtracts under another, and the reading saturated.

**Fix.** From cluster version 2 on, the terms are added with their signs.

**Test.** `crates/input/tests/rules/set_aside_rows.rs`.

**Then.** A job that read both windows counted none of those rows. An expiring window now passes its own name for them on to the later ones.

**Open.** It cannot if it expires before an earlier window that only some of its files have: see the `known_issue_` test there. The expiry would have to open their blocks, which may be sealed and out of reach.
