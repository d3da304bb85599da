# A receiver is read in parts, and read back

## The problem

A visit read everything, wrote what was newer, and took the acknowledgement for delivery. Independent testers (models) stopped that with 6,000 topics at 10 Mbit/s, with 84,000 alerts of other grids, with an access list, and with a proxy's clock.

## What was chosen

- A check every 10 s still tries to read everything, but nothing depends on it. If it fails, or the receiver is a broker, the topics on the board are read by name, 500 at a time: raised ones first, then cleared ones, then new figures.
- What a visit wrote is read again at once. Two misses in a row make the receiver fail. This is in `warn/src/sender.rs`, for both kinds of receiver, and has no socket.
- A visit is still one read, one question and one write. So boxes of 0.8.0 and 0.9.0 can be each other's couriers.

## Options that were set aside

None of these was measured.

| Option | Why not |
|---|---|
| Write news blindly, without a read | An island's newer all-clear would be overwritten, and Alertmanager would get a second alert |
| A client ID for every box | One ID fences a deposed leader. Leaders keep it, and only islands got their own. An island and the grid can now overwrite each other's word on one key, until the next check |
| One ID, with a back-off that grows | With 100 islands, each would wait minutes for its turn |
| End an alert by the box's clock, less a margin | Any margin is too small for some clock. The alert's own `updatedAt` is past by Alertmanager's. It costs an `endsAt` that is up to a window early, and more for a warning that was held |
| Close out inside `set-receiver` | The old receiver is often changed because it is down. The log keeps it for a week instead |
| Close out a broker with `"firing": false` | That is a false all-clear. Its heartbeat stops, and each warning says that nobody keeps it up |
| Refuse an alert whose columns would share an annotation | Stored alerts would stay broken, and Greek names are sound use |

## What is left

A warning that only a receiver has, as from an island whose disks were all lost, is found only by a check that reads everything. Behind a slow link, Mosquitto may drop it from every replay.
