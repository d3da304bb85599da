# A very long name for a token stopped every later change of the roster

**Found by** an independent tester (a model): `long-token-name-wedges-the-folder`.

**How it showed.** After `cluster token` with 250 letters, `token --remove`, `apply`, `rotate` and `revoke` all failed.

**Cause.** The name was saved, its file could never be written, and each command tried that first.

**Fix.** A name that becomes a file's has 200 bytes at most, which is checked before anything is saved.

**Test.** A step of `crates/xorcast/tests/processes/deployment.rs`. Only the tester's script was seen to fail.

**Cost.** None.
