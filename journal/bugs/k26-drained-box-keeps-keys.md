# A drained box still served clients, and had the link's key

**Found by.** An independent tester (a model).

**How it showed.** A drained box was started from an old image, where it could fetch no roster. It answered today's admin token.

**Cause.** A box served on whatever roster it had, and `drain` changed no key.

**Fix.** `drain` replaces the link's key. A box that starts serves its API only once it has reached another box.

**Test.** `a_box_that_reaches_no_other_does_not_serve_on_keys_that_may_be_old` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** The first box to start after a power cut answers with 503 until a second runs. A drained box's disk still has a TLS key that clients trust,
until `cluster rotate`.
