# A late segment does less

## The problem

On 2,000 boxes a window took 13 to 48 s for a limit of 2.6, and [the last segments were starved](where-the-time-goes.md) of processor time. They also carried 2 to 4.5 times the usual air.
So being slow brought them work. `xorcast-sim main-job --starved 2` counts what such a segment carries and is asked, by service. Its traces, and those of 12 x 25 real boxes, showed:

| What a starved segment got | Why |
|---|---|
| A wave for its last layer, after a wait of 1.5 s | Its delegate [had missed a file](bugs/late-box-misses-a-file.md) |
| A question from every crew each 250 ms, to one box after another | A box held a question only that long |
| Pings from every crew, and then the same question at a second box | A box that holds a question for an uncut layer looked like a slow box. Both then sent the rows |
| Up to five delegates, each with its own pings, stand-ins and bundle | Every box there straggles, and so does each that is asked in its place |
| A second exchange, and a second reduce | It cut ahead without its laggards, which on such a segment are its voters |

## The floor

A segment spends about 4.5 CPU-seconds between the close and the result, two thirds of that on its last files. The benchmark leaves a starved one 0.89 of a core, so that is 5 s, against 3 s for a calm window.
No change of the exchange gets below that. Only cheaper files can.

## The rules

| Rule | Where |
|---|---|
| A put that can do without a member still lets it hear the file, unless it votes | `vault/src/spread.rs` |
| A question for a layer is held until the segment has cut, for 5 s at a time. The asker pings nobody until a neighbour of that box, asked without rows, says that it has. A box that still has not answered 1 s later is passed over | `standing/exchange.rs` |
| A box that lacks a file sends the asker on after 250 ms, and later gathers. Eight refusals used to make all 25 owners of each crew pull for themselves, and so did a stall of the whole segment | The same, and `attempts/any.rs` |
| A segment is *late* if seven eighths of its last files take 0.3 s longer than their airtime. It then pings none of its own boxes, waits for its laggards longer by its lateness, up to 2 s, and imports meanwhile | `standing/closing.rs` |
| A stand-in is not watched until the race has run twice as long as when it began | `attempts/mod.rs` |

## What each gained

The simulator ran `--segments 16 --files 4 --file-gap 6 --spools --cores 0.16 --faults 3% --starved 2`, with seed 0. A calm window took 2.7 to 3.2 s. Each cell is one run: the result, and the air of the worse starved segment. A usual one has 1.9 s.
The two halves had other numbers of threads, and so other starved segments and faults.

| | A third of the share | A fifth |
|---|---|---|
| Before | 4.51 s; 2.47 s | 7.64 s; 4.20 s |
| Late members overhear, alone | 4.51 s; 2.61 s | 5.83 s; 3.41 s |
| Held questions, alone | 3.94 s; 2.34 s | 7.29 s; 4.85 s |
| Both | 3.97 s; 2.50 s | 5.50 s; 3.30 s |
| Before, in the second half | 3.57 s; 2.24 s | 5.85 s; 3.47 s |
| Both, and stand-ins that are watched later | 3.17 s; 2.28 s | 5.59 s; 3.29 s |
| And the rule for late segments, without the early import | 3.47 s; 2.37 s | 5.60 s; 2.82 s |

So where no box happens to miss a file, the gain is small, and a difference of 0.3 s is within what a shifted fault does. The rule for late segments showed only in the air.
With `--segments 6 --files 3 --file-gap 10` and no faults:

| Share | Before | After |
|---|---|---|
| 0.25 | 4.52 s; 1.71 times the usual air | 3.60 s; 1.16 times |
| 0.2 | 5.70 s; 1.91 times | 4.79 s; 1.24 times |
| 0.15 | 7.84 s; 2.40 times | 7.09 s; 1.32 times |

Real boxes ran `bench --preset fleet --segments 12 --file-gap 6 --last-gap 12 --starve-segments 2 --starve-ahead 13`, with four files, on a machine that was also compiling. Each row is one window, and every answer was right.
Unchanged code varied by 3 s from run to run there, so the air and the last column say more than the result.

| | Calm | Starved | Its air, times the usual | From the pin to the last reduce |
|---|---|---|---|---|
| Before | 4.95 s | 12.23 s | 2.32 | 4.96 s |
| These rules, without the early import, and with voters that overhear too | 3.05 s | 7.78 s | 1.34 | 1.74 s |
| And another segment reduces its keys | | 9.24 s | 2.23 | 2.99 s |
| f5dde6bb: voters are spared, and the link and the log are cheaper. Two starved windows | 2.46 s | 8.94 and 9.43 s | 1.5 and 1.71 | 3.23 and 3.13 s |

**So the targets of 1.5 times the time and 1.2 times the air are missed on real boxes.** Each window had one job. The early import was not timed by itself, nor on real boxes.
The simulator meets them. These are new seeds, 21 to 23, of `--segments 12 --files 4 --file-gap 6 --cores 0.16 --faults 3%`. After has the early import, and the cheaper link and log too.

| | Calm | Two segments at a third | Times calm | Their air, times the usual |
|---|---|---|---|---|
| Before | 2.46, 2.58, 2.61 s | 3.81, 3.91, 3.54 s | 1.55, 1.52, 1.36 | 1.19, 1.10, 1.06 |
| After | 2.58, 2.63, 2.89 s | 3.42, 3.47, 3.41 s | 1.33, 1.32, 1.18 | 1.14, 1.01, 1.13 |

It is far kinder than the benchmark. There a starved box has 0.036 of a core and not 0.053, and a real voter pays for applying the log. The calm windows lost 0.05 to 0.3 s, and which change did that is not known.

## Fostering lost

Commit c86dbf8b has a sound segment reduce a starved one's keys, with work ahead too. It was measured before its last rebase, and not built since. It is told which are starved from the first round on, which is the best case.
Nine tenths of a crew's rows are its own segment's, so 3 MB must leave after the cut, where 0.5 MB came in. That is 1.2 s of air on both segments, and the host reduces twice as much. The reduce that it saves takes 0.8 s.

| Simulated, as in the second half above | At home | Fostered |
|---|---|---|
| A third of the share | 3.47 s; 2.37 s of air | 5.44 s; 3.57 s |
| A fifth | 5.60 s; 2.82 s | 5.71 s; 3.92 s |

It may win below a fifth, or on wide links. A segment that is found starved only at the close would have to send four minutes of rows, which is 5 s.

## What failed, and wrong guesses

- **That polling was the main cost.** It was the missed files. Polls and pings grow with the segments, though, and 16 have a fifth of those of 80. Neither was measured on 80.
- **Every late member overhears.** On a grid where all boxes are short of time, the late member is the leader, which then had all files to restore and keep. `--cores 0.035` took 7.9 to 10 s, for 6.8 to 8.3. So voters are spared.
- **Starving from the first file on, with files 6 s apart.** The first count missed a starved segment, the keys were dealt again, and a round took 11.6 s. The close then had two minutes of rows, and took 11.7 s. That is a backlog, which these rules do not cure.

## Not built

| Idea | Why not |
|---|---|
| A segment pushes its rows once it has cut | A held question costs the same one call. The job's question would cross the push, and only the asker can tell what is missing |
| A sound segment serves the late one's rows to all others | They would cross the late one's air just the same. It saves only calls, and adds a hop |
| A segment cuts again when its laggards have come, before the pin | On 80 segments some guess is nearly always short, which costs every crew 0.5 s after the pin. Missed files were one cause, so it should be measured again first |
| Crews reduce without a late segment, and add it afterwards | The late segment's own reduce ends later than theirs anyway |

## What stands in the way

| | Measured on 12 x 25 |
|---|---|
| The last files, which no other segment can take | A starved segment has heard seven eighths of them after 3.7 s, against 1.3. That alone is 1.5 times a calm window |
| Its two or three voters | Their own files come 1 to 1.5 s later still, and the pin waits for those |
| Voters that have missed files gather their rows | 1.0 to 1.3 MB were pulled inside cells, against 0.15 MB when voters overheard too. That is probably why the last row above is worse than the second. **Sparing only the leader is the next thing to try** |
| The leader still asks further delegates there | Up to four worked on one order |
| Its own crew's reduce | 0.8 to 1.9 s after the rows |
