# A close took time with the square of the sources

**Found by.** An independent reviewer (a model), from the leader's profile on 2,000 boxes.

**How it showed.** The leader's one thread used 2.4 s of the first five after a close.

**Cause.** Each source's first receipt searched the notes of all sources, for an operator's excuse that it nearly never has. And after each witness's reply the leader counted all prompt boxes anew.

**Fix.** The receipt looks its own note up. Witnesses are tallied as they come, and the prompt boxes are counted once in a heartbeat.

**Test.** `crates/input/src/source/counted.rs` counts how often sources are compared or copied in a close, and allows 2.3 times as much for twice as many. It was 3.2 times.
`the_prompt_boxes_are_not_counted_for_each_reply` in `crates/log/src/quorum.rs`.

**Cost.** A box that turns late during the round is waited for up to one heartbeat longer.

**Tried.** Counting allocations was weighed, and would have missed the search, which makes none.
