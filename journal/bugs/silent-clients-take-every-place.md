# Silent connections held every place for logging in

**Found by.** Reading.

**How it showed.** With 600 silent connections open, a PostgreSQL client was let in only when they had timed out. TLS handshakes had the same limit.

**Cause.** A box with 256 of them accepted no more.

**Fix.** When the room for them is full, the oldest goes.

**Test.** `tests/postgres/clients_check.py`: `test_silent_connections_keep_nobody_out`, and `the_oldest_makes_room_and_nobody_stays_for_ever`.

**Cost.** Nothing measurable.
