# Sound loads failed as overtaken

**Found by.** An independent tester (a model), who tried to break [the order of requests](../order-of-requests.md). Also as `overtaken-lookup-is-not-sent-again`.

**How it showed.** With eight `load --from --to` side by side, up to 5 of 120 exited with 4. So did a quarter of a lookup table's versions, beside a `table create` that changed nothing.

**Cause.** A stated time counted as an operator's change, and overtook the other loads. `ingest` never asked again.

**Fix.** A stated time overtakes nothing. `ingest` begins again for up to 30 s.

**Test.** `stated_times_come_in_any_order` in `crates/book/tests/state/overtaken.rs`, and `side_by_side.rs` in `crates/xorcast/tests/processes`.

**Cost.** An overtaken lookup table is uploaded again.
