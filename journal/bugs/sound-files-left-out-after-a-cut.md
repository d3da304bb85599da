# A provisional result can leave out files that sound boxes have (open)

**Found by** the service simulation, in 2 of 1,500 seeds.

**How it showed.** Its oracle says "leaves out ..., though boxes that are sound can give it". The result names the files.

**Cause.** Not confirmed. In three of four cases the job was pinned within 50 ms of the end of a cut, so the leader had probably not heard every box again. The fourth came 30 s after half of the disks were wiped, when a verdict from before a repair may still have been kept.

**Fix.** None.

**Test.** None: the seeds shift with every change of a message.

**Cost.** None.
