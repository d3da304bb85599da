# `write-off` dropped readable files with their manifest

**Found by.** An independent tester (a model).

**How it showed.** A query read 1,200 rows before it and 800 after. It reported 0 files, and left no audit line.

**Cause.** It asked only about the manifest's packs, though the leader had its bytes.

**Fix.** The leader runs it, and shares one function with repair. That brings back a manifest which it has, and otherwise counts and records the files that go.

**Test.** The two tests named `a_write_off_...` in `crates/node/tests/node/upkeep/manifests.rs`.

**Cost.** It needs a leader of this release.
