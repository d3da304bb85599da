# Corrections went with a disk, and their window stayed final

**Found by.** An independent tester (a model).

**How it showed.** 30 kW were final for 1,530.

**Cause.** A loss only keeps receipts from being made. The log cannot know of which windows late rows were.

**Fix.** A write with rows of a window that may have its receipt, or was declared lost, is answered only once it is listed.

**Test.** `rows_for_a_final_window_are_in_the_grid_before_their_answer` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** Such writes cost as much as with `ack=grid`. So does every write of a source that has a meter whose clock is a window slow. A box that is cut off still answers at once, since a refusal would stop its sender's queue.
