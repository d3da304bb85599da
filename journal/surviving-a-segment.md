# Input that outlasts its segment

## The problem

All shards of a file lie in its cell, which is what makes one broadcast enough. A fire that takes one segment's 25 disks is more than s faults, and takes up to a day of its readings.

## The options

In times the input, for cells of 25 boxes with k = 11. Bytes between segments take air on both.

| Option | More airtime | More flash |
|---|---|---|
| A whole copy on one far box, which leaves no spare. Calculated | 2.1 | 1.0 |
| Three whole copies, by a relay. Calculated | 3.2 | 3.0 |
| A second cell, by a relay's broadcast. Calculated | 3.2 | 2.3 |
| **k + 2 shards by unicast, as lookup tables have.** Measured | 2.57 | 1.20 |

The floor for k + 2 shards is 2 × 13/11 = 2.36, or 2.55 with framing. `tools/backup_bench.py` on 2 x 25 real processes, with 35.3 MB in 150 files, gave 38.1 and 129.0 MB on the air,
and 113.8 and 156.3 MB in packs. So the air for ingest is 3.4 times as much, and that is why it is not the default.

## Choices

- **One partner for each segment,** halfway round the grid. Dealing the shards over all segments would even the load, but each segment's survey would then ask every box.
- **A file is acknowledged without its far shards** if no other segment takes them. To refuse it would leave it on one disk in a spool, which is less safe than 25. `doctor` names the table until repair is done.
- **One rule** places and repairs the far shards of input, lookup tables and volumes (`vault/src/far.rs`). Repair used to bring a volume back to s faults, but not to the loss of a segment. A keeper now does it,
  where the leader used to fetch a lookup table's object itself. Outputs are whole copies, and repair spread them already. `doctor` now counts those too.
