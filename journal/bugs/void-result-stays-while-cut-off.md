# A result with withdrawn rows stayed while a segment was cut off

**Found by.** Reading the code.

**How it showed.** The wrong figures stayed until the segment came back.

**Cause.** A job that left a segment out replaced a result only with as many rows.

**Fix.** From cluster version 2 on, any later job with rows replaces one that holds withdrawn rows. It is provisional, and names what it lacks.

**Test.** `crates/book/tests/state/refills.rs`: `a_result_that_holds_withdrawn_rows_gives_way_to_one_that_leaves_a_segment_out`.

**Cost.** That window lacks the segment's rows until it is back.
