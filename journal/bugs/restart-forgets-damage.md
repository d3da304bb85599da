# A restart forgot that a pack was damaged

**Found by.** An independent tester (a model).

**How it showed.** A box met damage, and restarted before the repair. The survey was content, and one more loss took a committed output.

**Cause.** Damage was kept only in memory, and a sound header confirms a pack.

**Fix.** The IDs are kept in `scrub/damaged-v1` until the pack is replaced or removed.

**Test.** `damage_is_remembered_over_a_restart_until_it_is_mended` in `crates/vault/tests/vault/confirm.rs`.

**Cost.** Nothing measurable.
