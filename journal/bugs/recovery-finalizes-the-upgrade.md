# A forced recovery finalized an upgrade

**Found by.** An independent tester (a model).

**How it showed.** One box of seven had the next release. It began an empty log at its own version, and the other six stopped.

**Cause.** The leader asked no other box.

**Fix.** An empty log starts at the highest version that three quarters of the boxes report as stored. If none has one, it starts at the highest that all know.

**Test.** `crates/catalog/tests/cluster/versions.rs`.

**Cost.** One more survey at a founding.
