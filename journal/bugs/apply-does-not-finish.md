# `cluster apply` did not finish a command that was killed

**Found by.** An independent tester (a model).

**How it showed.** After `revoke` was killed between two renames, `apply` left a void token and the box in the grid, or refused.

**Cause.** Tokens were written before `authority.toml`, and `grid.toml` after it.

**Fix.** `authority.toml`, now of version 2, is written first, with all that the other files need. Every command writes those if they are owed. A
`grid.toml` that was edited meanwhile is moved aside, and the command says so.

**Test.** `apply_finishes_a_revocation_wherever_it_was_cut_short` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** New tokens lie in `authority.toml` until their files are written. 0.4.0 cannot read that file after a change.
