# A new leader behind a thin uplink kept the lead

**Found by.** `xorcast-sim --storms --seed 31196`, the only one of 300 that failed.

**How it showed.** A window missed its deadline.

**Cause.** A leader that was elected in trouble resigns only if other segments reach each other. Their reports never came in time, as their samples filled its uplink.

**Fix.** It asks once more, for a sounding that spares its own segment.

**Test.** That seed, in `crates/sim/tests/storms.rs`.

**Cost.** Where all routes are bad, each sounding takes up to 4 s more.

**Tried.** Seed 8850019 once missed a deadline too. It passed before this change, since timings had shifted, so its cause is not known.
