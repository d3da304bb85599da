# Spreading outputs

**Chosen:** with s = 12, nine copies go to one segment and four to another, each through a box that multicasts them. The segments that have had least go first.

Twelve of 13 copies used to lie on the leader's segment. Its loss and one more box took the result, and its flash took 35 GB a year on the full grid, by calculation.

| Option | Crossings of the leader's segment | Why not |
|---|---|---|
| 13 boxes anywhere | 13 | Airtime |
| Nine near and four far, moved later | 2 | Twice the writes, and a log entry for each move |
| 16 of 30 erasure shards | 1.9 | Stores a seventh as much, but outputs are promised whole on s + 1 boxes |
| Two segments in turn | 2 | Built. The others are calculated |

On 4 x 25 simulated boxes at 200 Mbit/s, after 48 results from one leader, the fullest box has 1.11 times the mean.
Counting only the keepers that were listed gave 2.09: a spare that answered last was never counted, and so always chosen.

| One put, 12 runs each | From the leader's segment (s = 3) | In turn (s = 12) |
|---|---|---|
| 225 kB | 25 to 33 ms | 35 to 45 ms |
| 975 kB | 82 to 86 ms | 110 to 142 ms |

The relay waits for the whole object before it multicasts, which is the difference. Passing pieces on as they come would save it, and was not built.

With real processes (`bench --preset main --segments 3 --nodes-per-segment 20 -s 12 --rows 20000000 --clock standing --faults 0`, two windows, a busy machine), the busiest segment's airtime for output after the close
fell from 18 to 12 ms. Its whole window took 1.66 s of air against 0.5.0's 1.59, with the new log too. The output phase took 60 and 64 ms in a lightly optimized build, against 50 and 61.

With s below 4 one far copy is enough, and sending the others away too would double the airtime. Those stay on the leader's segment.
