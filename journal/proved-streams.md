# A stream vouches only for what it can prove

Two losses went unnoticed. A box that heard no other answered 202, was put back on an image of its disk, and left no gap. And a broker dropped messages of a session that it still had.

## Lone writes

| Option | Result |
|---|---|
| Tell a copy by a file's time of birth | Kept for copies of the folder. An image of the whole disk keeps that time |
| Refuse whenever the log is out of reach | A segment that is cut off would lose its live figures |
| **Refuse only without a witness and without the log** | Chosen. A box whose witnesses are down answers once the log has the rows. `lone_writes = 'accept'` takes the risk |

A collector's rows are exempt. It has acknowledged them already, so a refusal would only keep them from live figures.

I first took "some box has the mark" for enough. But after a restart only the two usual witnesses were waited for, and the box that had the mark could be a third, which was down.
Waiting for all would stop a stream at every restart beside a dead box. So the others are asked when they return, and a loss is reported then.
Until then, a window can be final if the disk was put back from an image while the one box that knew better is down.

## MQTT

MQTT 3 has no sequence numbers, so no collector can see what a broker dropped. Every break is now a loss, unless the operator gives `--broker-keeps-all`. A message with QoS 0 refutes that word.

I expected a configuration file to earn the flag, as the manual had said. It does not. Mosquitto 2.0.11 with `autosave_on_changes true` and `autosave_interval 1` was killed just after it had acknowledged
a message, 20 times. Each time it came back with the session and without that message: it acknowledges first, and saves afterwards.

| Option | Result |
|---|---|
| Save each change | Loses the last message in 20 of 20 kills, unnoticed |
| Publish a warning after a crash | Needs a topic of its own, which an ACL would drop in silence |
| **Start without sessions after a crash** | Chosen, as two lines for systemd. A clean restart needs no operator. A crash does, and the queue stays in `crashed.db` |

## Slow links

The library hung up if a ping had no answer for a minute, though the answer waited behind a long message. Without pings, a dead link would show only after TCP's quarter of an hour.
The library hides its socket, so the collector counts how often it is woken without a whole packet, and hangs up only in real silence.

Tests: `sim/src/streams/stories/disks.rs`, `Mqtt` in `tests/streams/senders_check.py`, and `Collector` in `tests/streams/ways_in_check.py`.
