# A file that was withdrawn before it had come counted when it turned up

**Found by.** An independent tester (a model).

**How it showed.** A final result had both it and its mended copy.

**Cause.** Such a file was only struck off the receipt, though the manual said that the spool does not take it again.

**Fix.** It is withdrawn like any other. `declare-lost` gives up a file that should count if it comes.

**Test.** `crates/catalog/tests/state/withdrawn_files.rs`: `a_withdrawn_file_leaves_later_jobs_only_and_does_not_come_back_through_the_spool`, which had
asserted the opposite.

**Cost.** Nothing measurable.
