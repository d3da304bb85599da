# Six downloads filled a segment for a minute

**Found by.** An independent tester (a model).

**How it showed.** They fetched the same objects again and again.

**Cause.** Each took the whole cache for its own, and pushed out the others' objects.

**Fix.** A download leases its objects. One that finds no room waits up to 10 s, and then fetches only its excerpts.

**Test.** That in `crates/node/src/recent_parts.rs`.

**Cost.** That wait.
