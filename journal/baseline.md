# The first working commit

Later speed is measured against **fb0e5a4**. It is the first commit on which the whole spine was run: every shape and
grid below, with and without frame loss. Earlier commits gave right answers, but 400 boxes on one machine collapsed under
their own ingest ([overload](overload.md)).

On the quarter grid, one segment to a machine of 8 cores, with the warm clock, it took **9.7 s** without faults. With
12 faults, ten runs took 11.0 s at the median and 12.6 s at worst. The first run of all, with DataFusion's own reduce,
took 179.6 s ([waves](waves.md)).

`xorcast run` on 1e8 rows with default options gave DuckDB's bytes in every cell below, and so did `xorcast reference`.
Each cell has the seconds from submission to commit, on one machine of 8 cores.

| Shape | Boxes | No loss | 1% loss | 10% loss | Bytes that cross segments |
|---|---|---|---|---|---|
| metro | 4 x 8 | 3.8 | 4.0 | 4.4 | 7.9% |
| local | 4 x 8 | 4.6 | 4.6 | 5.3 | 4.1% |
| scattered | 4 x 8 | 9.3 | 9.3 | 9.5 | 75% |
| metro | 16 x 25 | 68 | 57 | 52 | 9.8 to 10.0% |
| local | 16 x 25 | 15 | 26 | 42 | 5.4 to 5.7% |
| scattered | 16 x 25 | 36 | 171 | 123 | 92% |
| metro | 1 x 400 | 9.5 | 9.9 | 9.9 | |

At 16 x 25 that is 50 boxes a core. Waves then leave out many boxes, and XOR gains only 1.1 to 2.2. Planning took under
0.6 s, but for 2.7 s in one run. On 32 cores the metro job takes 5 to 11 s, and planning under 0.2 s.
