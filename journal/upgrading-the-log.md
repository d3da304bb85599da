# Upgrading a log whose voters stopped at different entries

The state of 0.5.0 had to become the new one. A stopped voter does not know which of its last entries were committed, and a deposed
leader may have the longest log. So voters that each converted what they have would start from different states.

| Option | Why not, or why |
|---|---|
| Each voter converts its own snapshot and log | Old commands have no new counterparts, so a tail that may yet be overwritten cannot be kept apart |
| Keep the old protocol, agree in it, and found a new log | A second Raft, with its own cold starts, halts and recoveries. The witnesses' entries would mean nothing in the new log |
| Rewrite the files at the start, with old commands as opaque bytes | Needs room on the disk, has steps to crash between, and shuts the old release out before the new one is known to start |
| **Read old records where they lie, and convert at an entry** | An ordinary election settles the end. Entries keep their names, so witnesses, halts and recoveries work across the upgrade |

Each record had a version byte already. An old entry is replicated as bytes, and replayed by `crates/legacy`. The leader's first
proposal is `Upgrade`, and each voter converts there. Four things had to be right:

- It comes before all else, even on a halted log or in a forced recovery. Otherwise a result that a witness hands in would go to a state that is about to be replaced.
- Every voter must convert alike. A later release may mend the conversion, so each voter takes a snapshot at once and drops the old entries.
- Conversion runs on another thread, so that heartbeats go on. But openraft's worker outlives its shutdown. A leader that stepped
  down meanwhile would have two workers apply the same entries. Each now has a number, and only the latest applies.
- The old log's identity, epoch and halt were part of the old state. The log copies them after each old entry.

`crates/catalog/tests/cluster/upgrade.rs` starts five grids from files that 0.5.0 wrote. It brings each voter back late, cuts the
power at 48 moments, cuts each voter off during a conversion of 15 s, and wipes the voters under old witnesses.

Its first version failed for another reason. It hands the lead to each voter in turn to compare their states, and took for granted that
a hand-over reaches its target. In 0.5.0 and now alike, 3 of 400 end with another voter leading.
