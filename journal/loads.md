# Loads, and the collector for MQTT

**The problem.** One correction by `ingest` made its source owe every later window, so all results turned provisional. And history needed a command and a receipt for each window.

## Whole or not at all

A load's files lie on many boxes, and must count together. Only the chosen design was built.

| Design | What it costs |
|---|---|
| List each file as it comes, and withdraw them all after a failure | A query sees half a load, and a client that dies leaves it so |
| List each as hidden, and show them with one more entry | Every rule that reads listings must know hidden files, and something must clear them away |
| **Store the files, and list them all in one entry** | Chosen. The entry's size limits a load to 40,000 parts. A box that restarts forgets what it has staged, so the client stages it again, and the ordinary sweep removes the rest |

A transaction's `COPY` and `INSERT` are one such load. Their rows are read as each statement comes, so that the error names its row.
Under the faults of `tools/check/run streams`, `load` ran 101 times, and 146 queries saw each load whole and once, or not at all.

## MQTT goes through files

`collect` syncs messages into the box's spool, and acknowledges them then. If it wrote over HTTP, it would need a token, and a box that is down would leave its messages with the broker,
where Mosquitto keeps only 1,000 by default. The price is one more write to flash, and up to 250 ms until the box looks.

## Against the spool

`tools/route_bench.py --rows 200000`, on 8 boxes. This is one run of a quick build on a machine that was several times overloaded, so it shows only the order.

| Spool | `load` | CSV, `ack=box` | JSON | CSV | `COPY` | Line protocol | MQTT | `INSERT` |
|---|---|---|---|---|---|---|---|---|
| 0.12 s | 0.38 | 0.56 | 1.4 | 1.7 | 1.9 | 2.2 | 4.8 | 6.9 |

With 1,000 rows, each route but the spool took from 0.18 to 0.47 s. The spool's time was not kept.
