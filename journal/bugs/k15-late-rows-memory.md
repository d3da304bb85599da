# A query over a day of late rows took boxes past their memory

**Found by.** An independent tester (a model).

**How it showed.** 8,000 files each had a row for 96 windows. One `count(*)` over that day took two leaders in turn past three times their 128 MiB.

**Cause.** The pinned input spelt out each file once for each window. And a unit of the map was bounded only in stored bytes, so it had very many
small chunks open at once.

**Fix.** A file's successive excerpts are pinned as one, and each block of late files is unpacked once. A unit has at most 2,048 chunks. The same run
now peaks at 142 MiB.

**Test.** `crates/catalog/tests/state/queries.rs`: `a_job_over_many_windows_has_a_late_file_once`. The bound on a unit has no test of its own.

**Cost.** Nothing measurable.

**Tried.** The first change alone. Every box then reached about 290 MiB.
