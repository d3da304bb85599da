# A result that has met conflicts

Two different values under one key and version used to give a final result with the greater one. Only a count and `doctor` told of it.

Every other reason to be provisional is known when a job is pinned. This one shows only when it has run. So the commit adds it to the pin's gaps (`book/src/conflicts.rs`), and roll-ups, followers,
queries and exports need no rule of their own.

| Option | Outcome |
|---|---|
| Look for conflicts when a file arrives | The log would need every key |
| Fail a job that was not submitted as provisional | Its ID would be bound to the same pin all the same, and `--provisional` would have to run it again. It commits, and its output is refused without that word |
| Run the window again while it is provisional and lacks nothing, as for other gaps | For ever. It runs again only for other rows, or after an `ALTER` of one of its tables |
| Count such reruns as first final results, which are outside the share of airtime | A window with a lasting conflict and a trickle of late rows would never be held back. They count as corrections |

Results that were final under cluster version 2 stay so. Tests: `schedule/src/history/conflicts_tests.rs` and `xorcast/tests/processes/spool/keys.rs`.
