# A cut segment froze an early result

**Found by.** An independent tester (a model).

**How it showed.** A void result of six rows stayed, though 2,000 more could be read.

**Cause.** No rerun could lack any input of the last result, whatever it would gain.

**Fix.** A provisional or void result gives way to a job that reads more rows. A void one still stays if the job would read fewer.

**Test.** `crates/node/tests/node/segments.rs`: `one_file_of_a_cut_segment_keeps_no_late_rows_of_the_others_out`.

**Cost.** The new result may lack a feeder that the old one had. It names what it left out.
