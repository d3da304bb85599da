# Leads about the log and the API that showed no bug

Each came from reading 0.4.0 against its libraries, and was tried on 0.5.0, on seven real boxes in network namespaces.

| Lead | What was seen |
|---|---|
| Unfinished headers fill a box | 1,000 connections with 400 kB each were closed, and the box stayed at 43 MiB. 1,000 with 15 kB each took it to 87 MiB, and it still answered |
| Vanished clients keep their places for two hours | Each connection has a keepalive timer of 60 s |
| Voters start from old disks without asking | After one acknowledged file, all went back to earlier images. No box led, and `status` named the witness |
| A folder made again from `authority.toml` founds a second log | `found` was refused before and after `rotate`, which restored the mark |

These were only read, and have their code: the log yields between entries that it applies, repeats a heartbeat that is stuck, and
finishes a change of a table or a recovery whose client has hung up. An upload's file is still removed on the main thread, so a hung disk
can pause that box. The package has not been run under systemd, and no test cuts real power.
