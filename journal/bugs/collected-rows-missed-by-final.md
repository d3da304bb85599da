# A restarted box overlooked its collector's messages

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 140,000 of 220,000 acknowledged rows.

**Cause.** The box repeated how far another had come, without a look at `SPOOL/.streams/`.

**Fix.** It first waits until the files that lie there are taken. It also keeps hold of a source for which it has such a folder.

**Test.** `a_box_does_not_speak_for_messages_that_still_lie_in_its_spool` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** A dead box with a collector's folder holds that source's windows back, even if the collector was idle.
