# The replicated log, and voters that forget

## The problem

Any s boxes may fail, so the log needs 2s+1 voters. Raft assumes that a voter never forgets a vote or an entry, and edge
boxes get re-imaged and restored. With 25 voters a commit may rest on 13. Roll one of them back and cut off the other
12, and plain Raft elects a leader that has never heard of the commit. The job then runs again, perhaps on more files.

This is not only theory. With the recovery rules switched off (`crates/sim/planted/log-old-disk-trusted.patch`), 8 of
240 simulated seeds lose a commit.

## A new Raft ID for a wiped voter, or one ID a box

The first design gave a wiped voter a new ID and had any other restarted voter catch up before voting. We built only the
second half, so this choice rests on reasoning and not on a measurement. A box cannot detect an old disk, so catching up
must be safe after forgetting anything. It is then safe after forgetting everything, and a new ID adds only a second
path. That path is a change of membership, which needs two majorities at a moment when 12 boxes may be down.

So a box has one ID. Each run starts unproven. The leader admits it after a quorum round that the box takes no part in,
and it is proven when its log reaches the leader's last entry of that moment. Asking the leader, and not any majority,
matters: the leader may still be counting an acknowledgement that the box gave before it restarted.

Three holes in that showed on paper, and are closed:

| Hole | Cure |
|---|---|
| A voter grants a vote, restarts, and helps the old leader commit, while the candidate is still collecting | A candidate with enough grants asks those voters again whether they have restarted. It costs one round trip |
| A candidate forgets a term that it won, wins it again, and writes other entries under the same IDs | No voter grants the same vote twice |
| An openraft leader never steps down. After most voters restart, its heartbeats keep the rest from voting | After 2 s without a majority it is restarted as a follower |

## Replaced voters

The argument above counts old disks among the present voters, whom a leader repairs. No one repairs a replaced voter's log,
so those faults add up over the years. A test with s = 1 replaced the three founders one at a time, restored one from an
image and wiped another, never with two faults at once. After a power cut the founders booted first, elected one of
themselves and served a catalog that lacked a committed table. The simulator had missed it, because it limits the disks
lost in a whole run.

The leader's announcement now names the last committed change of the voters. Every box writes that down, and neither
stands nor votes for an older log. This refuses no rightful winner, which has every committed entry, and costs one small
write for each change. The other cure, having a replaced voter delete its log, was not built: it does nothing for a box that
is later restored from an image, and it destroys what a forced recovery might need.

## A log that was read but never synced

Openraft takes the log that it finds at start-up to be durable, and acknowledges it without writing. After a process is
killed, the end of that log may be only in the page cache. So it is synced before it is used. This came from reading the
storage contract: the simulated disk drops unsynced writes at every crash, and cannot show it.

## After a power cut

No one is proven then. The plan was a separate round in which three quarters of the voters compare logs. But a Raft
vote already is that comparison, and a promise as well. So it is an ordinary election with a larger quorum, counted in
our network layer, and openraft is unchanged.

Three quarters is safe with 6 old disks of 25. With 12, which is still within s, 19 voters could outvote the one sound
copy while it was up and refusing. So a candidate without a proven majority now waits 150 ms for the rest, and yields to
any newer log (379c316).

The price is availability: s voters down plus one restart leaves no leader until three quarters are up, or an operator
says so. Replacing absent voters after 20 s keeps that rare wherever there are spare boxes.

## Wrong guesses

- **Refusing a repeated vote by comparing it with the saved one.** A refused pre-vote carries the refuser's vote, and
  openraft saves that too. So a voter refused the very candidate it had just heard of. With all 13 remaining voters
  needed, failover over 100 seeds took 1.36 s at the 90th percentile and 1.86 s at worst. Remembering only votes that were
  asked for gave 1.06 s and 1.13 s (9f6e6fd; both on an early network with a fixed 1 ms a call and no loss).
- **Letting a voter with a full disk stay in, retrying its writes.** It still answered heartbeats, so a leader that could
  commit nothing stayed leader, and its log could outrank every voter that was able to win. Five of 5,000 seeds hung. It now
  counts as down (25e499b).
- **Judging a leader by its last quorum acknowledgement.** A lone voter has none, so a grid of two boxes lost its leader
  every 2 s. Every short test passed. One seed in 5,000 had a job that ran long enough to notice.
- **Leaving a restarted voter to the leader's retries.** It counts as a fault until it has caught up, which took up to
  525 ms. Ending the leader's back-off at admission made that 65 ms.
- **Using Raft's term to order leaders.** Openraft lets two boxes lead in one term, one after the other. A leadership is
  numbered by both.

[log-identity.md](log-identity.md) goes on to more than s old disks, and [elections.md](elections.md) to slow ones.

## Size

A file's entry is 195 bytes, most of it the list of keepers, and a day has 576,000. Neighbouring files have the same
keepers, so windows that are no longer changing are kept compressed. That leaves 81 bytes a file in the snapshot, of
which 50 are digests and IDs, and 87 MB of memory for a day. The slowest command, packing included, took 13 ms.

A job pins a log position, not a list of 6,000 files. Files from before the pin can expire but none can appear, so
comparing totals shows whether the input is still whole.

A snapshot every 10,000 entries would write 47 MB 58 times a day: 2.7 GB of a voter's 12 GB flash budget (calculated).
Waiting until the log is half the snapshot's size bounds snapshots at twice the log, about 0.2 GB.
