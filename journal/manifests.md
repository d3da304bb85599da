# Manifests

## The problem

A voter held every file of a day: 170 bytes each, or 490 MB for 2,000 boxes. A new voter needed a snapshot of 320 MB, which is 130 s of the leader's segment. All else is calculated too:

| Through the leader's segment, for 2.9 million files | |
|---|---|
| A new leader's first survey: 25 packs a file, 9 bytes each | 650 MB |
| Each round of sweeps, every 15 minutes | 650 MB |
| Repair after one box is lost: an entry for each of its segment's 36,000 objects | 700 MB |

## Options

| | Heads moved by compare-and-swap | Blocks on each voter's flash | Sealed blocks on their segments |
|---|---|---|---|
| A voter's heap | 10 MB, and 17 for hints unless equal files are looked for in another way | About 60 MB | About 60 MB |
| A new voter | 25 MB | 320 MB | 45 MB |
| The leader's bytes at the close | By segment: 0.1 MB | By file: 0.3 MB | By file: 0.3 MB |
| Added to the close | The manifest's sync on 13 boxes of two segments, before the head moves | Nothing | Nothing |
| The rules | Run on the segments. Equal files, sources that move and every operator's command become protocols | Unchanged, but the log's thread reads a disk | Unchanged |
| A job's files | From 80 manifests, also at the close | Local | In memory for the last half hour, and fetched for older windows |

Only the third was built. The first saves 0.08 s of air at the close, and adds a sync and two round trips between segments to it. It would also replace the rules that
[the naive twin](naive-model.md) checks. It is the way on if the leader's work for each file, or a job's list of files, becomes the limit.

## The design

A manifest stands on the shelf as one block, so expiry and forgetting treat it as any other. Only the shelf's lookups know of it, and note that they have *missed* it.

| Question | Option | Outcome |
|---|---|---|
| Which manifests a command needs | A function of each command | Every new rule would have to remember it |
| | Run it, and undo it if it missed any | Taken. A copy of the state for each command would copy a window's 2,000 notes, so one is kept for 256, which are applied again |
| How a read learns that it missed one | A panic outside the three functions that listen | The first trial had this, and was taken out: no test could show that every caller was right |
| | Files are read only through a view, which those functions give out | Taken. A careless read does not compile |
| How they get to it | Carried in the command | Each of a segment's 25 boxes would send the same 40 kB to 25 voters |
| | An entry of their own, checked against the digest | Taken. It costs the leader's segment 1 MB |
| How a seal is checked | Each voter packs the blocks and compares digests | Two versions of zstd would disagree, and the voters with them |
| | No block has changed since the leader read it | Taken |
| A hint's length | 4 bytes, as for other files | 4,000 false matches a day, each an entry of 40 kB |
| | 5 bytes | 15 a day |
| Sweeps | Each box reads its segment's manifests | A box may have a pack of an object that does not name it, and would condemn that |
| | The voters keep 4 bytes of each ID, and a box remembers which manifest spoke for a pack | Taken. A sweep asks about 96 manifests and its newest packs. The first after a restart asks about all |

The naive twin plays one history in 16 with every file sealed after every command. One seed in three of the simulator seals within seconds.
Two simulated stories in `node/tests/node/upkeep/manifests.rs` force the rare races: a sweep that overtakes a seal, a rival gatherer's late copy, old disks, and a source that changes segments.

## Figures

One run each, of the state alone: the log's entries and the leader's 12 MB of manifests come on top.
`cargo run --release -p xorcast-catalog --example state_size -- 2000 0 24 1826` plays both parts.

| | Heap | Resident | Snapshot |
|---|---|---|---|
| Six hours of 2,000 boxes | 22 MB | 37 MB | 15 MB |
| A day: 2.9 million files, nearly all in 7,520 manifests of 219 MB. An earlier form of the example | about 53, from the resident size | 69 | 42 |
| A year of results | 19 | 28 | 6 |
| Five years | 71, or 45 after a restart | 83 | 21 |

**The aim of 64 MB for both is missed: they take about 125.** The results are the larger part, at 380 bytes a window. Their windows had no files, so real digests add a little.
Half of the files' part is fingerprints, which a search for equal files on the segments would save.

## Wrong guesses

- That a lost manifest could wait for an operator. In the simulator three of five boxes were wiped. A collector then sent its files again for ever, and each needed the manifest that listed its first copy.
  The leader now gives such a manifest up by itself, and its windows stay provisional.
- That giving one up need only take its rows out of the sums. Its note of a file that no receipt named then kept the window provisional for good.
- That the simulator's oracle needed no new rule. In service seed 70 all three keepers of a manifest lose their disks, with s = 1. The leader gives it up, and the oracle took that for an early expiry.
- That the listings were all of the memory. Each window's vouchers, with a string for each source, and a record for each block were 50 MB more, by calculation.

## What is left

- A job's files still pass through the leader, so one job can read about 600,000.
- Late rows keep every window of a day from being quiet. Such a grid is sealed only past 650,000 files, and each revision then fetches the manifests of all later windows.
- A storm that takes all s + 1 keepers of a manifest stops its window's files from being listed, and the review of r. Scheduled jobs leave the segment out, and go on.
- The leader still surveys the newest 70,000 files itself: 16 MB when it is elected.
- The scheduler does not wait for manifests. It judges a segment's sealed files by the manifest's own copies, until a job has fetched it.
