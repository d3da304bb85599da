# A revision left out a file of a final result, once that had been stored again

**Found by.** An independent tester (a model), in a record of clients.

**How it showed.** A file was sent again through another segment while its own was cut off. When that second segment was cut off and late rows came, a provisional revision without the file took the final result's place: 41 kW for 40,000.

**Cause.** A file that is stored through another box gets a new listing. The scheduler took any listing from after a result's pin for a file that the result had never read.

**Fix.** It also looks at the file's earlier listings, and whether one counted at the pin and was not left out. That covers a file that comes again after an expiry or a write-off, and a running job that reads it.

**Test.** `no_revision_leaves_out_a_file_of_a_final_result_though_that_was_stored_again_elsewhere` in `crates/schedule/src/lateness/tests.rs`.

**Cost.** None. No rule of the log has changed.
