# A withdrawn file came back

**Found by.** An independent tester (a model).

**How it showed.** Its later window expired, the collector sent it again, and the earlier window's final result had 100,199 kW for 200.

**Cause.** It was remembered by its last window alone.

**Fix.** It is remembered for as long as its table is.

**Test.** `crates/catalog/tests/state/expiry.rs`: `a_withdrawn_file_stays_out_when_its_last_window_has_expired`.

**Cost.** About 40 bytes for each withdrawal.
