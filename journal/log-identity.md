# One job ID, one output: a log's identity and its witnesses

## The problem

Random faults never gave a job ID two outputs. Four aimed trials did, on eight boxes with default settings:

| Trial | What 0.3.0 did |
|---|---|
| Six boxes, with every voter, are wiped while two are off | The six founded an empty log by themselves, and the ID ran again on other files |
| The same, and one of the two was a voter | It joined the new log, whose entries had the same terms and indexes as its own. The replicas differed, and `doctor` was content |
| Every voter is wiped, and an operator forces recovery | The empty log knew nothing of outputs that other boxes still held |
| Every voter restarts on an old disk | The log went back, and nothing could tell |

All four have one cause. Only the voters knew what the log had committed, so whatever they agreed on was true.

## What was built

[docs/catalog.md](../docs/internals/catalog.md#identity-and-witnesses) has the rules. These are the choices behind them. Where no
figure is given, the other option was weighed and not built.

**Founding is a request.** No survey can tell a new cluster from one whose remembering boxes are all off. So the folder
remembers it too, and boxes never found by themselves.

**Real boxes take the identity from the operator's public key.** It was drawn with the folder, is in every box file of
0.3.0, and survives rotation. A field in the roster would have needed a new roster on every box before the upgrade.

**The epoch is the term's high 16 bits.** A separate epoch would have to fence every Raft message, and make voters drop
their logs before the forced leader had copied its own. Inside the term, Raft orders the histories by itself. A voter drops
its log only once a leader has shown that the voter's commits were given up.

**A start without a majority skips up to 2^28 terms at random.** We first meant to compare (term, index) alone. But voters
on old disks count through the same terms again, often under the same leader. A witness's entry would then seem to be in
a log that had merely grown as long, and Raft would merge a late voter's entries with strangers of the same name.

**The witnesses are heard before the election.** Checking afterwards is simpler, since only the leader would do it. But
that leader's first entry makes the old log the newest, and a sound voter that returns is then overwritten. Checked
beforehand, nothing is written, and that voter leads with no operator and no loss.

**What is witnessed before a commit is the submission.** The plan was a round to the output's holders, just before the
commit or beside it. Before it costs a round trip and a sync on the path to every result. Beside it leaves a moment in
which a client has the bytes and no holder has the ID. But an output follows from its submission, which is in the log
from the job's start. So all boxes note that entry and the ID while the job runs. Most of 400 boxes have done so after 13 ms
(simulated, 5 ms a sync), which is less than any job takes. The holders get the whole job after the commit, unhurried.
If they never do, a forced recovery still has the ID, and retires it.

**A file's origin witnesses it before acknowledging.** At first the leader only told one box every 250 ms. A trial then
acknowledged a file, killed all boxes, and put back the three voters' disks of four seconds before. With nine boxes intact,
a job committed 900 of 1,800 rows as final. Now every proposal waits for one sync on a box that does not vote. The entry
takes effect before that, so the pin does not wait.

**Wear.** Telling every box each new entry would be 576,000 syncs a day on each. In turns it is 864 on the full grid, plus
one for each job and each of the box's own files: about 2,500, or 30 MB at 12 kB a sync (calculated).

## Wrong guesses

- **That a proposer hears of its own commit.** Holders were told after the commit's proposal returned. It never returns: the
  runner drops a job's task as soon as the state says that it has ended. The tests passed, because the leader's first check
  of all holders came 3 s later. The simulator lost a held result in 12 of about 3,000 seeds.
- **That a voter may always tell a leader of a higher vote.** A late voter answered with the vote of the forgotten history.
  It named the very box that asked, and openraft then led that old term again on the forked log. Witnesses took its entries
  for their own leader's, and an ID gave two outputs, in 2 of about 4,000 seeds. Now a voter answers no leader that lacks its
  commits, and a vote from a reply never counts as won.
- **That a halt could wait for a recovery to finish.** A witness of an unknown, later recovery halted a log that was still
  opening, and no further recovery could lift that. Found by reading.

## What the simulator catches

One seed in seven has old or empty disks far beyond s. 5,000 seeds passed. Of 245 seeds, so 35 such:

| Planted bug | Seeds that fail |
|---|---|
| The witnesses are not asked at a start | 6 |
| A newer log is taken to contain an entry | 17 |
| A halt ends with its leader | 5 |
| A job commits unwitnessed | 6 |
| Results are not restored | 9 |
| IDs without a holder are not retired | 7 |
| Terms are not skipped | 0, and 1 of 700 |
