# A moved layer kept the rows of a withdrawn file

**Found by.** An independent tester (a model).

**How it showed.** A final, current result had 80,000 rows' worth for an input of 40,000.

**Cause.** A layer whose files had moved was made anew over two cells. Its rows were gathered from both, and shelved under the name of one cell's files.

**Fix.** Such a layer is cut by cell, like new input. Rows from a wave are named by all cells that they come from.

**Test.** `moved_layers.rs` in `crates/xorcast/tests/processes`. Its first form passed on 0.8.0: it needs the script's columns and pauses.

**Cost.** A layer that is cut in two is reduced again.
