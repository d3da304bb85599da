# Changing the rules of the log

A log is replayed at every start. If a mended rule applied to old entries, a voter that replays would differ from one that loads a
snapshot, and a job could commit on other input than it did.

| Option | Why not, or why |
|---|---|
| A new command for each changed rule | Many rules are reached through `Submit` and `Age`, which would each need a twin |
| Mend the state when a snapshot is loaded | A voter without a snapshot would not be mended |
| **One entry, `Rules`, that the leader writes before it serves** | Each changed rule keeps its old branch for earlier entries, and old state is mended at one position on every voter |

New state lies after the older bytes of a snapshot, under a new prefix, so an older program refuses it. A log and a snapshot of 0.4.0 in
`crates/legacy/tests/fixtures` show that a replay still gives the same bytes. The price is that all boxes upgrade at once.

That was up to 0.5.0. The entry is now the cluster version's, and [the format can grow](growing-format.md).
