# Sealed files were never repaired

**Found by.** An independent tester (a model).

**How it showed.** 900 small files stayed on one disk, at round trips of 200 ms.

**Cause.** A steward restored them one by one, and lost all at the time limit.

**Fix.** It restores eight at once, and lists what it has after 15 s.

**Test.** `a_box_is_refilled_though_...` in `crates/node/tests/node/upkeep/manifests.rs`.

**Cost.** The manifest is stored more often.
