# An island had no forecast for over 170 feeders

**Found by.** An independent tester (a model).

**How it showed.** With four weeks of history its alert went stale: from 170 feeders on for time, and from 660 for memory.

**Cause.** A live result could take 30 s, and read 64 MiB of text, which it held at once. Behind those lay a limit of 8 MiB on its chunks and its output, and a cache that dropped a result after 100 s though an alert still followed it.

**Fix.** The history is turned into chunks 4 MiB at a time, and those spill. A run may take its window. A client's gives way to an alert's after 30 s, and a result stays while it is asked for. The recipe [takes less work](../forecast-recipe.md#less-work).

**Test.** `a_chain_has_a_live_result_of_over_8_mib_from_a_history_of_over_64` and `schedule_set_and_doctor_name_an_alert_that_has_outgrown_an_island` in `crates/xorcast/tests/processes/live_figures.rs`. No test has the longer time, or a client's giving way.

**Cost.** A box may keep 64 MiB of live results for 16, and 1 GiB of history for 512 MiB. One alert's long run holds up another's on the same island.

**Measured once,** with 2,400 feeders and 2,688 results, on 3 x 3 boxes of two threads. Other work kept the 32 cores at a load of 120 to 280.

| | From the start | CPU | Largest box |
|---|---|---|---|
| The grid's forecast | 324 s | about 330 s, on three boxes | 471 MB |
| An island of one segment, until its warning | 606 s | 272 s | 472 MB |

A box with a third of such a core would need about 14 of its 15 minutes. Nothing tells of that before a cut, since no job records its CPU time.

**Set aside,** on paper. More threads would each take their own working memory. To deal the keys among an island's boxes needs a proof that the SQL keeps them apart.
