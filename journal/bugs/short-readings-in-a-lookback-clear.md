# Short readings in a lookback cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** An alert read three windows of readings and counted its own. A missed earlier window cleared it.

**Cause.** Any count excused any shortfall.

**Fix.** A count answers only for its own window. The others must be whole.

**Test.** `crates/warn/tests/clearing.rs`.

**Cost.** None.
