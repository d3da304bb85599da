# The large grid with cells that compute

## The question

One machine holds 100 boxes at their true load, and the simulator's processor times are a model. Neither says what 2,000 real processes do. With 0.7.0 they took 16.9 s with the leader struck, and collapsed with files 8 s apart.

With files 10 s apart, 60 faults and the leader struck in some windows: does the grid stay steady, is the answer right, and which step after the close is now the longest?

That takes 40 machines of 8 cores. Fewer cores would measure only their lack.
