# A warning that had gone from Alertmanager was never sent again

**Found by.** An independent tester (a model).

**How it showed.** A receiver was removed, and set again under another name. The old one's farewell arrived 3 s late, after the new one's first visit. A warning that was being held stayed away, and the receiver was called up to date.

**Cause.** Alertmanager forgets what has ended, so an island's all-clear shows there only as an absence. The sender took every absence for one, for good, even in a grid that never had an island.

**Fix.** A warning that has gone is sent again (`warn/src/recollection.rs`). That waits only during a cut and for a minute after it, by when the log has the island's all-clears. A sender that has just begun waits that minute too, since it may follow on a cut.
The leader never waits with a warning that the receiver had before its first visit, since a farewell may be on its way.
At first that held for good, and a second tester had a cut repeat such a warning long afterwards. It now ends with the first minute without a cut.

**Not chosen.** To send again during a cut too would repeat every warning that an island clears. Islands do not treat the warnings that they find as the leader does: they then repeated one that the grid had cleared. So the start of Alertmanager is still [read twice](alertmanager-restart-mid-visit.md).

**Test.** The last four in `crates/warn/tests/levels/receivers.rs`.

**Cost.** A warning that was firing when its receiver was set again is repeated once if a cut begins within a minute, and the island clears it. An island that is only a part of a segment is no cut to the leader, so the two take turns over a warning that the island clears.
An end by a third party during a cut still looks like an island's. Both stand among the known issues.
