# Prepared statements filled a box

**Found by.** An independent tester (a model).

**How it showed.** 60 sessions within their limits took 726 MiB.

**Cause.** Only a statement's text was counted, and each parameter becomes about 128 bytes.

**Fix.** That is counted too. Each session has 512 KiB for it, and all share 96 MiB more.

**Test.** `crates/postgres/src/held.rs`: `sessions_share_the_room_for_what_long_statements_become`.

**Cost.** A box holds about a million parameters.
