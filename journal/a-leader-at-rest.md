# A leader at rest

## The problem

At the true pace a window is mostly idle. The leader called 24 voters ten times a second all the same, which was 17 s of its segment's air in 15 minutes.
Idle, 2 x 25 real boxes used 240 CPU-seconds in that time: 34 on the leader, 5.4 on each other voter, and 1.8 on each of the rest.

## Options

| Option | Outcome |
|---|---|
| Slower heartbeats at all times | Not built. A strike at the close would cost that much more |
| None at all while idle, and only the link's word | Not built. A leader that is stuck or has restarted would go unnoticed |
| Rest whenever the log is still | Not built. The log cannot know that a close is near |
| **The node says when no work is due, and each slow heartbeat says that it is one** | Chosen. [The rule](../docs/internals/catalog.md#at-rest) |

Any other request ends a voter's extra patience, so waking needs no message of its own. Pulses stop during a rest, so voters allow the 3 s that they allow a busy leader.
A voter also asked Raft four times a second whether it had stopped, and looked as often whether the log had grown. Both now wait for a change.

## What it gains and costs

`xorcast-sim main-job --segments 2 --file-gap 60 --spools --meters 2000`, one run each. The second has other changes of the same day too.

| In a window | Before | After |
|---|---|---|
| The leader's heartbeats and appends | 41.7 MB, or 16.7 s of air | 10.1 MB, or 4.0 s |
| Modelled processor time before the close | 127 s | 72 s |
| From the close to the result | 0.65 s | 0.65 s |

Real processor time was not measured again. A leader that is struck at rest is replaced within 1.2 s, and one that has woken within 0.6 s as before (9 simulated seeds each).

**Left:** the link's roll calls, and the leader's own loops outside the log, which look at the state every 50 to 100 ms.
