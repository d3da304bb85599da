# After a refill, a result said that 2^64 - 1 rows were set aside

**Found by.** The simulator: seed 38 of `--service`, once other changes had shifted it. 0.6.0 has it too.

**Cause.** A file's set-aside rows are summed in each of its windows, under the name of its window before. When that one expires, the sum keeps the name. The refill then subtracts under another, and the reading saturated.

**Fix.** From cluster version 2 on, the terms are added with their signs.

**Test.** `crates/input/tests/rules/set_aside_rows.rs`.

**Open.** A job that reads both windows counts none of that file's set-aside rows: see the `known_issue_` test there. To mend the names, an expiry would have to open the file's block, which may be sealed. That was not tried.
