# What a box does with a file whose listing is late

**The problem.** A listing that timed out had its file stored again, which kept the grid late ([the bug](bugs/late-listing-stores-the-file-again.md)). A segment that was set apart
broadcast every file twice for a like reason ([the bug](bugs/returned-segment-never-catches-up.md)). Five ways lead to a broadcast: a spool, a push, a stream, a load, and an offer to live results.

| Option | For | Against |
|---|---|---|
| Wait for the log without end | A few lines | A push needs its 503, and its client then sends again. During a cut, four spooled files would hold all of a box's turns, and its status would show no error |
| Go on listing in the background after a 503 | No second question | A file could count hours after its sender had given up, and a push into a table with a key would still be stored again |
| Name each object by its chunks, and skip a put that was made | Covers a file that fails half way | Parses again. Two files with equal rows would share an object. The listing's position would be newer than the put, so the log could not tell that the object may have been swept |
| **Keep each pass, with its position, until the log has answered** | One mechanism for all five. No caller changes its times or errors | A hash of the file at each further try |

Only the last was built. The others were judged by reading.

**Why it is safe.** The second command has the objects and the position of the first. The log cannot tell it from a copy that a gatherer had held up, and has always had to judge those:
it refuses one if the table, a withdrawal, an expiry or a sweep came in between. Any refusal makes the box forget the pass. For a load, the box that asked tells those that staged.

**No hold is kept.** A hold would keep the sweep away, but it also tells the leader that the box is delivering, and a client may never come back. So before a pass is used again its keepers are asked.
Those that are down or lack it count against its margin. Silent ones do not, or lateness would again make work. The acknowledgement still needs their word, after the listing.

**The wait doubles.** With a fixed wait and a queue that is longer, every command reaches the log just as its proposer gives up, and nobody ever hears an answer.

**An island does not store for the log.** That would make the return from a cut nearly free. But nothing is swept during a cut of days, and its objects would lack the shards that belong on other segments.
