# Fuzzing the decoders

The tests already flipped random bits. Those seldom get past a length or a checksum, so nobody knew how much of each
decoder had met bad bytes. [The targets](../docs/internals/simulation.md#fuzzing) give an input the right checksum, or the cluster's
key, and check answers as well as panics. Each counts its allocations, since libFuzzer does so only under a sanitizer.

| Target | Millions of inputs | Of those, at e83e444 or later | Lines covered | Of |
|---|---|---|---|---|
| `link` | 0.8 | 0.09 | 98% | `net/src/protocol` |
| `emulator` | 3.7 | 1.8 | 91% | Records, the segment and its ports |
| `pack` | 4.6 | 1.2 | 97% | Packs and shards |
| `log` | 8.3 | 1.2 | 84% | Records and the state machine. The packing of old windows is mostly missed. Reads were added later, and 0.7 million inputs found nothing |
| `chunk`, `stream`, `rows` | 6.8, 19.3, 1.7 | 2.1, 7.6, 0.4 | 95% | `codec` |
| `file` | 3.0 | 0.5 | 92% | `table/src/read` |
| `xor` | 0.9 | 0.4 | 93% | The schedule and the decoder |

That took five cores for under two hours, with overflow checks on. Coverage is `llvm-cov`'s, over the corpus. 2.7 million of
the codec's and the reader's inputs ran under AddressSanitizer, because Arrow and Parquet have unsafe code.

## What it found

| Target | Finding | Harm |
|---|---|---|
| `link` | **A request ran twice.** A box restarted with its clock set back. Gossip of its dead run, which has the higher incarnation, displaced the live one at a box that had never known the dead one. That box forgot what it had served | The link's promise was broken. No handler is known to give a wrong answer for it |
| `file` | A Parquet date in the year 24994 was taken, though CSV refuses it | Output that does not read back |
| `xor` | A packet's number was multiplied before it was checked | None without overflow checks |
| `log` | The same for the highest possible index | The same |

The link's case shrank to 22 bytes, but took about 700,000 inputs to find. At 50 to 500 inputs a second that target is the slowest,
and it was still finding new paths when the runs ended. It is the one to run for longer.

No input hung or took too much memory, and the column codec gave no wrong row.

## A false alarm

The first two crashes came within seconds, from Arrow's row format. The codec catches those panics and calls the bytes damaged, but
libFuzzer's panic hook stops before anything can catch. The fuzzer now sets a hook of its own, and a panic that is not
caught still stops it.

## The messages of jobs and of Raft

Their decoders are derived, so bytes alone would test only the serializer. The risk is in what a box does with a message.

| Option | For | Against |
|---|---|---|
| Feed one box made-up messages | Fast | Nearly all name a stage or a term that does not exist, and are refused at once |
| **Meddle in the calls of a simulated cluster** | Every message is in context, and the simulator's checks judge the outcome | 40 inputs a second, or 8 with coverage |

At that rate guidance did not pay. libFuzzer ran 7,000 inputs of `job` and 6,000 of `raft`, and found nothing: it seldom
makes the run of high bits that a large number takes. Unguided scripts that splice in large numbers found all of these
within minutes, and the seeds now have such a splice.

| Garbled | What happened | Now |
|---|---|---|
| The commit in a heartbeat | A voter applied entries that were not there, for ever | A voter is told only of commits that are in its log |
| An entry's index | A voter stored the hole, and never finished starting again | Refused |
| A cell's count, a task's size, a stream's length | Boxes asked for that much memory, and aborted | Each is bounded |

**The first also lost data without any garbling.** A lagging voter hears of a commit, the others are lost, and an operator
forces it to lead. It passes that commit on, and the new voters skip as many later entries. Writes that were acknowledged
after the recovery vanished when one of them next led.

After the fixes, 12,000 garbled scripts of `job` and 14,000 of `raft` passed. So did 16,000 and 14,000 without garbling, before
and after. Boxes still trust each other: one that has the key and lies can spoil a result or the log.

## The decoders of 0.4.0

Five targets are new, and `log` and `pack` have seeds for the new commands, lean packs and excerpts. It took about twelve core-hours on virtual
machines, with overflow checks on. Lines covered were not measured this time.

| Target | Millions of inputs | Since its last fix |
|---|---|---|
| `receipt` | 6.6 | All |
| `notes` | 6.7 | 6.7 |
| `log` | 0.7 | 0.47 |
| `pack` | 7.0 | All |
| `lookup` | 0.24 | All |
| `postgres` | 3.3 | 2.6 |
| `file`, `chunk`, `stream`, `rows`, `link` | 1.3, 1.2, 1.9, 0.1, 0.09 | All |
| `rounds`, `job`, `raft`: unguided scripts, half of them garbled, without overflow checks | 0.032, 0.043, 0.023 | `job`: 0.027 |

| Target | Finding | Harm | Now |
|---|---|---|---|
| `receipt` | Lines that end in CR were one line, so only the first file was waited for | A short final, if another of its files was lost | They are lines |
| `postgres` | The tokenizer reads the inside of `/*! */` as SQL, with places that are not its own. A parameter was spliced into a quoted string | A value became SQL, in a statement that has such a hint | Any hint is refused |
| `log` | A delivery with a new SHA-256, but a listed name and BLAKE3, overwrote a pinned listing | None without a box that hashes wrongly | Refused |
| `notes` | A snapshot of 0.3.0 with a right digest and a garbled window panicked | None unless damage passes the digest | An error |
| `job` | A garbled count of a million chunks made a box take 874 MB | As for the counts above | Bounded |
| `log` | A remainder by a window length of 0. By reading, it is the read `windows_needed`; no trace was taken | None: that length comes from a table's definition, which refuses 0 | Not mended |

The first mend of the overwritten listing was itself wrong. It looked the file up by its SHA-256, and so would have refused a file that 0.3.0 had listed, if its
receipt came first. The next run's finding led us to read it again.

Two alarms were the target's own. A command that names 65,536 boxes rightly takes memory for each. And a lost file that is stored again in other
bytes rightly fails a job that had pinned it.

## What each target checks

| Target | Input | It also checks that |
|---|---|---|
| `link` | Calls, loss, damage, restarts, and any frame from a box that has the key | No message changes, and no request runs twice |
| `emulator` | Records and commands | Only whole records are passed on |
| `pack` | Packs, lean ones too, requests to keep one, excerpts and shards | Any k shards rebuild a chunk |
| `log` | The log's file, and commands | No command changes a commit or a pinned input |
| `notes` | Snapshots of each version, a witness's file, and a held result | What opens is stored again the same |
| `raft`, `job`, `rounds` | A script that holds, loses, repeats and garbles the calls of six boxes, and strikes their receivers | Without garbling, the [checks](../docs/internals/simulation.md#checks) pass. With it, a handler may panic and that log or job may be spoilt, but no later job |
| `chunk`, `stream` | Their bytes, under 256 schemas | Whatever reads as rows comes through the map unchanged |
| `abridged` | A broadcast that leaves out known names | |
| `rows` | Rows of any values | They come back from chunks, streams and abridged broadcasts |
| `file` | CSV and Parquet, under four sets of options | What is taken reads back the same from our own output |
| `lookup` | A lookup table and readings | Each kind of join gives what comparing all rows does |
| `receipt` | Its text | No line is passed over |
| `postgres` | Statements, options at login, and a parameter of any type | A value never becomes SQL |
| `xor` | Wants, and packets in any order | Packets and gaps make up each stream |
