# A collector's unreadable folder held no window back

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 30 of 60 acknowledged rows.

**Cause.** A source was owed only from the first row that its box had read.

**Fix.** The box tells the log that it holds rows of a source whose folder it cannot read. If that is the table's folder, the box's own source stands in.

**Test.** `a_collectors_folder_that_cannot_be_read_holds_windows_back` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** A stand-in must be stopped by an operator. If `.streams/` itself cannot be read, no table is known, and only `doctor` says so.
