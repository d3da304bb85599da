# Seeds from 4,100,000 that fail

**Found by** a sweep of d320ac45. **Open:** none was diagnosed, and none is a test.

| Simulation | Seeds | Failed | How |
|---|---|---|---|
| Plain | 2,000 | 4101995 | With s boxes away, the log waits to hear from more of them |
| Service | 2,000 | 4100181, 4100499, 4101731 | A job leaves out a file that sound boxes can give |
| Storms | 300 | 4100038, 4100230, 4100284 | A window has no result by its deadline |
| Islands, streams | 300 each | None | |
| Overload | 300 | 156 | They were not sorted by kind. Stalls are known to cost deadlines |
