# Every survey timed out on a thin link

**Found by.** An independent tester (a model).

**How it showed.** 14 boxes at 1 Mbit/s had 8,400 files. After a restart, 13 were "silent" in every survey.

**Cause.** All keepers were asked about 8,192 objects at once, under a wait of 5 s.

**Fix.** A keeper is asked about 1,024 packs at a time. The waits for confirmations and restores grow with the airtime of all that is asked at once.

**Test.** `a_long_audit_on_a_thin_link_hears_every_box` in `crates/vault/tests/vault/confirm.rs`.

With 40 boxes at 1 Mbit/s, one still counted as silent, since a link is not shared evenly. Now a box is waited for while the answers of others keep
coming, and the test has that case too. At 200 kbit/s, a fifth of the least share that is allowed, no first answer comes in time.

**Cost.** Nothing measurable.
