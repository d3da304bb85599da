# One lost output stopped followers at the results after it

**Found by** an independent tester (a model).

**How it showed.** After an output was lost beyond s, the next results could be fetched, but neither followed nor read with `SELECT *`.

**Cause.** Their `missing_share` needs the outputs before them, and failed without one.

**Fix.** An earlier output that is lost for good is left out, so the shares are NULL. One that is only out of reach is waited for, or a copy would keep a NULL that the grid does not have.

**Test.** Only the tester's script so far.

**Cost.** None.
