# A box without receipts was taken for whole

**Found by.** An independent tester (a model).

**How it showed.** A collector that was up for a third of each window gave a share of 0.

**Cause.** A box with files and no receipt counted as whole, so that grids without receipts had an estimate.

**Fix.** If such a box was whole in no earlier result, a fall in a count is reported, and a level count is unknown.

**Test.** `crates/node/tests/node/shares.rs`: `a_box_that_never_vouches_has_no_share_of_zero`.

**Cost.** A grid that sends no receipts gets null where it got 0.
