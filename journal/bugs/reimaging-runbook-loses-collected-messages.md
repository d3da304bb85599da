# A box deleted a collector's files while they were copied back

**Found by.** An independent tester (a model).

**How it showed.** After the runbook for a re-imaged box, a window was final with 140 of 200 acknowledged rows.

**Cause.** The box took a file that was still empty for a write without rows. Such files had no length or checksum.

**Fix.** Their names have their digests. One that does not match holds the source, and after two minutes counts as lost rows. A file of an older collector must not be empty, and is read twice. The runbook puts the spool back before the box starts.

**Test.** That in `crates/stream/src/inbox_file.rs`, which is new code, so only the script was seen to fail.

**Cost.** One hash of each file.
