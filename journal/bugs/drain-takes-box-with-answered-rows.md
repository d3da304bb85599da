# `drain` took answered rows with it

**Found by.** An independent tester (a model).

**How it showed.** A sender moved to another box, and the first was drained: 160 of 3,000 rows were lost.

**Cause.** `drain` looked only at the box that each source was last heard through.

**Fix.** The box stops answering, lists its rows and lets go of its streams. `drain` goes on only if the log then has it as no holder of rows. See [handing over](../stream-hand-over.md).

**Test.** `a_drained_box_first_hands_on_its_rows...` in `crates/xorcast/tests/processes/deployment/streams.rs`.

**Cost.** A dead holder must be given up with `table stop-feeding --node` before it can be drained.
