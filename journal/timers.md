# Fixed durations on a job's path

**There are TOTAL, from the close to the commit.** POLLS are intervals at which something is looked at. The rest end a wait for something that has failed or is late,
so a window without faults spends almost none of them. 0.3.0 had about 40 in its jobs, pulls and puts alone, and those three now have THREE: the count has
not fallen, because the standing path and the pings brought their own. What has changed is that most are now floors or graces on top of a measured time,
and that [pings](lateness.md) usually end a wait before its timer does.

Counted is each constant or literal duration that the path can wait for, or that bounds such a wait, in the standing job and in the one-off job that it falls back to.
Left out are rounds and reruns, upkeep, leases, the first start, and the link's own polls and roll calls, which find a box down in 0.6 s ([the network](../docs/network.md#health)).

## What a window without faults pays

| Duration | At most |
|---|---|
| The scheduler's rest between two looks, before it sees the last receipt | 25 ms |
| A put's grace for members that it does not need, beyond the time that the others took | 30 ms or more, only while one is late |
| A file that was written in place, and that no receipt names yet | 1 s |
| A spool on a file system that tells of no arrivals | 20 ms |
| The time survey, if it falls due at the close | One round trip |

