# Jobs that get only short turns

## The problem

The service check failed on an idle machine: an analyst's job was still running 67 s after the last fault. It looked like a hang, and I first read admission and the
delegates for a wait that never ends. The boxes' logs showed waves all the way, and the job's output 0.7 s after the check's last look.

The check has windows of 10 s, and two segments of 10 Mbit/s. Every close suspends the analysts' jobs. Run again on a copy of that cluster, one at a time and without the schedule,
its last two jobs took 16 and 15 MB of the busier segment's air, which is 25 s. So more than half of the time went elsewhere.

## What each change gained

Two jobs of 11 MB each on that grid, in simulated time, suspended for 0.9 s after every 9 s. The first two changes were measured only together.

| | Seconds | MB on the busier segment |
|---|---|---|
| Never suspended | 21.4 | 25 |
| Suspended | 56.5 | 61 |
| No imports on two segments, and the census is kept from try to try | 42.9 | 48 |
| Also, a wave takes at most a 16th of a turn | 33.8 | 38 |
| Also, a box has two such tasks at once, not four | **25.0** | 28 |
| The same with a 10th of a turn, and with a 24th | 27.6, 26.4 | 31, 30 |

**Imports** were for stages of three cells or more. But a segment has a cell for each design, so a change of r made two segments look wide. The small waves after
a suspension then sent their foreign rows twice, and the last of them waited for seconds behind the pulls of later waves. Segments are counted now.

**The census** of 20,000 keys took a second of air for each job, at every try. It cannot change within a stage.

**The first try** lost its whole turn. Its waves were sized for XOR, and no task had ended when the window closed. A job learnt to start small only from that loss, and its waves then grew
until the next close lost as much again. The leader knows the windows' length, so it now tells the job. With windows of 15 minutes at 20 Mbit/s the limit is 140 MB a wave, which hardly ever binds.

Keeping the pulled rows through a suspension was not built. Most of what is lost is in pulls that have not ended, and those must stop for the urgent job.

## The key

The failed job joins by meter, minute and voltage. A key with a name and an instant already lost its measurements, so that stored runs stay whole. One with a minute did not,
and 3 MB of input became 13 MB of shuffle with no home segment. Both now give the same key.

## Not done

A new leader starts a job of several stages from its first stage. Where leaders change every 20 s, as in this check, such a job hardly advances until the faults end.
