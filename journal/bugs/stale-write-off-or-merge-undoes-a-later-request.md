# A stale copy of a write-off or a merge undid a later request

**Found by.** Reading.

**How it showed.** A recorded `ingest --merge-on`, played to the box again, put back the row that a later merge had replaced.

**Cause.** The leader carries out a write-off, and was not told the position that the client had been handed. A merge was sent without one.

**Fix.** The position goes to the leader behind the request, where 0.8.0 ignores it, and each step is proposed with it. A merge asks for one like any new version.

**Test.** `a_write_off_whose_client_has_gone_does_nothing_after_a_later_request` in `crates/node/tests/node/upkeep/losses.rs`, and `a_copy_of_a_merge_that_a_box_gets_late_undoes_no_later_merge` in `processes/api.rs`.

**Cost.** One more round trip for a merge.
