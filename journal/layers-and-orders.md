# Layers and orders

## The problem

On 2,000 boxes the main job took 16.9 s when the leader was struck, and with files 8 s apart the grid never gave a final result. Both came from one thing: the rounds' state
was a cache that the leader owned, and it was all or nothing.

- Shares were of use only if every file behind them was in the pin. To leave out one segment, or to withdraw one file, ran the job whole. A whole job left no shares, so its revision ran whole too.
- The results lay with the leader, and their checkpoint only in its own cell.
- No cell exchanged a row until the slowest had delivered and the leader had pinned.

## The design

**Input is named by a sum.** An object's name is a hash of its digest, and a set's is the sum of its objects'. So a segment's input has a name that anybody can work out,
and layers are right for a job if their names add up to it. Rival delegates may cut the same files differently, and nothing has to agree on which cut counts.

**Every box has the charter,** which is the plan and the map from tokens to segments and boxes. A new leader has it already, so checkpoints and succession went, and so did the leases of kept work.
The leader remembers which objects it has listed to each segment, but only to keep its orders short.

**Results go by their input.** A bundle says which digest of each segment it is of. An owner compares the layers of that with those of the order, and reduces the slots that the difference touches.
A new file, a withdrawn one and a segment that is left out are then the same case.

**All members keep what their cell imports.** They heard it anyway. On a wide grid a stand-in then asks no other segment for anything, where it used to ask all of them.

**A segment works ahead at the close,** once it has overheard a file from each box that it has heard before. Three members give that order, since faults strike just then.

## What each change gained

All are single runs of `xorcast-sim main-job`, at 20 Mbit/s with a third of a core, and every answer was checked. The two sides of a row were built minutes apart, so they also differ in small changes elsewhere.

| Change | Run | Before | After |
|---|---|---|---|
| Layers and orders | 6 x 16, six files. A sixth of the input is cut off 1 s before the close, with the leader. From the pin to the result | 1.43 s | 0.74 s |
| | The same: rows shuffled in the whole window | 29.1 MB | 19.4 MB |
| | The same: CPU after the close | 11.9 s | 8.2 s |
| | 6 x 10, five files, 4 faults and the leader. From the pin to the last reduce | 0.35 s | 0.57 s |
| Working ahead | 12 x 25, six files, 9 faults and the leader. From the pin to half of the reduce | 0.75 s | 0.20 s |
| | The same: from the pin to the last reduce | 1.05 s | 0.77 s |
| | The same: from the close to the result. The faults fell otherwise, and the pin came 0.2 s later | 3.31 s | 3.23 s |
| One fetch for all orders | 40 x 25, four files, 30 faults and the leader. From the close to the result | 9.07 s | 6.14 s |

In the last run the pin came at 3.54 s, and 36 of the 40 crews had their results by 3.72. The last had them at 5.21: its segment has twice the mean input and the new leader too, and its air was nearly full.
That grid was not run without working ahead.

The fourth row got worse. That run had a third stand-in, and stand-ins fetched the window's first layer, which nobody had overheard.

## Ways that were weighed and not built

| Way | Why not |
|---|---|
| Push the last layer | A faulty pusher drops its targets unnoticed, so each push needs a supervisor, and that one a deputy. Only the receiver knows what it lacks, so the pull is needed anyway |
| Name a slot's result by the layers that touch it | A stand-in would need every layer's rows to know that name |
| Cut the last layer after a quiet time | Files that share the air all end late together. A cut that comes too early costs every cell a second reduce |
| Deal a lost owner's keys to all its neighbours, as before | Shares would change their ranges, and no kept row or result could be found by name. One neighbour now does two shares |
| Let cells start the rounds of an open window too | A cell that asks a moment too early lags a round, and has twice the rows to fetch at the close. The leader's order costs about 2.5 kB a segment |

Owners no longer reduce the minutes of late rows while the newest one travels. That had gained about 0.2 s on the full grid, which has not been timed since.

## Wrong guesses

**That a failed share's owner is worth remembering.** A fostered crew's bundle named the boxes of its own segment for shares that had failed, and the next order went to them,
behind the lossy uplink that had been left out. A storm seed missed its deadline by that.

**That an order should not wait long for another's fetch.** It waited 1 s, and then fetched for itself. On the busiest segment the fetches take longer than that, so the three members' orders and the job's
each brought the same rows: 3.5 MB were multicast for 0.9. They now wait however long it takes, and a fetch of a layer that is not cut yet makes way.

**That the slow tail came from files that a member had yet to hear.** An origin hears its own file before it has sent it, so a last layer can be cut too soon for its neighbours. They now wait for it.
That took the 40 x 25 run from 7.17 to 9.07 s, with other changes between, so it was not the cause, and what it gains is not known.

**That a segment whose order fails is dark to all.** With only the leader's route to it broken, the others waited two minutes for its layers. The orders are now called off as soon as one has nobody left to take it.

**That a dark segment is always left out.** A segment that is too small for s keeps shards elsewhere, so the job reads it. No box speaks for its layers, and the job still runs whole: 11.5 s on 6 x 10.

## What is left

- After working ahead, the longest step is a faulty owner: it is watched only once its update is sent. Its silence at the multicasts before that could tell sooner.
- Each update names every segment's digest twice, 3 kB on 80 segments, and each order once. So the leader's bytes still grow with the square of the segments.
- A live segment could speak for a dark one's input.

[Rounds without a barrier](rounds-without-a-barrier.md) and [a key's home](homes-of-keys.md) followed.
