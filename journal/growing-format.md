# A format in which fields can be added

Up to 0.5.0 the log was in postcard, which has no field numbers. The state could gain no field, so 20 kinds of additions stood
beside it, flags hid in the high bits of counts, and 14 dead commands held their places in an enum.

| Option | Why not, or why |
|---|---|
| Postcard, with a version for each type | A copy of the type, and of all that holds it, for each change |
| Serde with names, as JSON or CBOR | Names in every heartbeat and listing, and a rename would break the format |
| prost | A second set of types: no `u16`, sets, ranges or maps with compound keys, and every nested message is optional |
| **minicbor's derives** | Numbers on the types that the rules already use |

Only the last was built. These are against 0.5.0, from `examples/state_size` and from encoding single values. The day's figures
also include the new layout of input. Both programs were lightly optimized and ran once, on a busy machine, so the times are rough.

| | Postcard, 0.5.0 | CBOR |
|---|---|---|
| Idle airtime on the leader's segment, simulated by `examples/log_timings` | 109 kB/s | 120 kB/s |
| An object on 25 boxes with successive numbers | 163 bytes | 62 |
| The same, if no two numbers are successive | 163 bytes | 274 |
| Commands for a day of 400 boxes, 576,000 files | 153 MB | 136 MB |
| Its snapshot | 70 MB | 64 MB |
| Encoding that | 0.19 s | 0.22 s |
| Decoding it | not measured | 0.12 s |
| A voter's memory | 104 MB | 98 MB |
| Making, encoding and applying a command, on average | 49 µs | 78 µs |
| The slowest command | 24 ms | 9 ms |
| A copy of the state | 51 ms | 0.02 ms |

CBOR takes three bytes for a box's number above 255, where postcard takes two. An object names each box twice, so both lists
are written as runs. That loses on an inventory that interleaves its segments.

A heartbeat's request first grew from 37 bytes to 53, and the idle airtime to 127 kB/s. It named the leader three times, and now does so once.
Failover and power cuts take as long as before at 200 Mbit/s.

The last row is what lets the leader answer a read from a copy, on another thread. Those reads use the planner's threads. Heavy
work would make a client wait behind a reduction, and brief work would make ingest wait behind a long listing.

Openraft's types have encodings of our own, in `crates/log/src/raft/foreign.rs`. Its serde layout has changed between its releases.

## A version for the datagram

The header's two bits were used up. A further byte would cost every frame, and a new salt for the keys, as in 0.5.0, cannot let two
releases talk. But a short frame can be opened only after a long one of its incarnation, and the long form spent a byte on one
flag. The version is in that byte's other seven bits. The salt changed once more, since 0.5.0 does not look at them.

## The log takes its state machine as a trait object

A type parameter would have spread through every file of the log, and openraft would be compiled again with each change of a rule.
With bytes at the boundary, the logic about elections and restarted disks moved unchanged. The price is that every voter encodes
each verdict, though only the leader sends it.
