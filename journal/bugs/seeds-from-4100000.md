# Seeds from 4,100,000 that fail

**Found by** a sweep of d320ac45. The plain and service seeds were faults of the simulator. With its fixes alone, all four pass on that commit.

| Simulation | Seeds | Failed | How |
|---|---|---|---|
| Plain | 2,000 | 4101995 | With s boxes away, the log waits to hear from more of them |
| Service | 2,000 | 4100181, 4100499, 4101731 | A job leaves out a file that sound boxes can give |
| Storms | 300 | 4100038, 4100230, 4100284 | A window has no result by its deadline |
| Islands, streams | 300 each | None | |
| Overload | 300 | 156 | They were not sorted by kind. Stalls are known to cost deadlines |

| Seed | Cause |
|---|---|
| 4101995 | The script's. It waits only for voters that say that they are recovering, and one that is still loading its log calls itself a client. So s more boxes died 0.1 s after two voters had restarted |
| 4100181, 4101731 | The oracle's. The struck side of a partition kept the log, and the oracle took the boxes that its leader could not reach for sound. Now those that are parted from the leader count as struck, and those beside it do not |
| 4100499 | The oracle's. A lost file was sent again, and got a new object just as a job without it was pinned. The oracle judged the new object. Now it also looks at the states of the second before |
| The storms | A leader behind a lossy uplink resigned, and nobody led for 7 to 21 s. They are now in `crates/sim/tests/storms.rs` |

A wrong guess for 4100499 was that the scheduler went on shunning a mended object. The mended one has another ID.
Seeds shift with every change, so `crates/sim/tests/stories.rs` scripts the three causes.
