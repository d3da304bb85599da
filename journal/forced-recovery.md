# When a recovery may be forced

0.4.0 let the box that was asked choose among whatever it heard, and write before it had won. Five bugs came of that.
[docs/catalog.md](../docs/internals/catalog.md#forcing-recovery) has the rules, and `crates/log/src/succession.rs` is the one function that
applies them. The options below were weighed and not built.

| Option | Why not |
|---|---|
| Take the voters from the boxes that answer, given three quarters | In a grid of twelve, two voters that boot slowly would lose a whole log to one early `cluster recover`. So voters are named only when most of the old ones answer or were revoked |
| Three quarters for every recovery | With five boxes and s = 2, two dead boxes could not be recovered from, though nothing is lost. Most boxes are enough when the log has all that they witnessed |
| Refuse to revoke most voters | A stolen box must be revocable at once, and without a leader |
| Judge the voters by the logs in reach | After a power cut the founders may be empty or years old, while the real voters are slow to boot. So witnesses note the voters |
| Write the entry that names voters, and remove it after a lost election | A crash in between leaves it. It is held in memory, and stored only with the leader's first entry |
| Wait for each box's hand-in by its own progress | On a thin link one box may queue behind hundreds. The wait ends only when none advances |

Two recoveries at once, through boxes that hear different three quarters, could name different voters. The witnesses then halt
one log, and no ID commits twice, since a job needs most of the boxes that are up.

## What a recovery cannot know

Losing an operator's word is safe if that word let a result go, and unsafe if it held one back. So the second kind is kept by the
witnesses, as job IDs are.

| Option | Why not |
|---|---|
| Doubt every window until it is dismissed | The audit trail is lost too, so the operator cannot tell what to withdraw again, and `dismiss` would bring the file back |
| Count old files only once a receipt names them again | A collector's first receipt names the wrong file, and some tables have no receipts |
| Count on every box after every recovery | The usual one loses nothing and has s dead boxes, which would each need `stop-feeding` |
