# The command that `revoke` printed stopped another box

**Found by.** An independent tester (a model).

**How it showed.** With boxes called `n001` and so on, `revoke n003` printed `stop-feeding --node n002`, and no name reached the revoked box.

**Cause.** A box that has left goes by its number, which can be a live box's name.

**Fix.** It then goes by `former:n002`.

**Test.** `a_box_that_has_left_never_goes_by_the_name_of_another` in `crates/model/src/grid.rs`.

**Cost.** Nothing measurable.
