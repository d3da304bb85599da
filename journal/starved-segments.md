# 2,000 boxes with starved segments

## The questions

One machine holds 12 segments, and the simulator charges a flat time for each poll. Neither shows what a real leader of 2,000 boxes spends its thread on, nor which of a box's costs grow with 80 segments.

1. Before any work on speed: how long does a window take with the fixes of 0.9.0, and what do the leader and an ordinary box compute after the close, by their stacks?
2. After it: do rows of ordinary windows, starved ones and those with the leader struck come within twice the limit?

3. What do field links, a storm and the brief's grid of 400 boxes take then?

Each takes 40 machines of 8 cores, and the brief's grid 16. Fewer cores would measure only their lack.
