# Islands ended each other's visits to the broker

**Found by.** An independent tester (a model).

**How it showed.** Six islands with a round trip of 0.5 s got at most two warnings through in 45 s.

**Cause.** All boxes had one client ID.

**Fix.** Only leaders share it.

**Test.** `only_leaders_share_a_client_id` in `crates/warn/src/send/mqtt.rs`.

**Cost.** An island and the grid can overwrite each other's word on one key, until the next check.
