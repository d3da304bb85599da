# The withdrawal of an expired file marked the wrong jobs

**Found by.** An independent tester (a model).

**How it showed.** Four cases. A result stayed final with a withdrawn file's rows if its window had expired later than the file's first, or if the
file came again by `ingest`, into another window. A job by hand was not marked unless a schedule had read its window. And a final result from before
the file came was withheld.

**Cause.** Of a file that had gone, the log kept only a print and the time of its first expiry, and guessed the rest.

**Fix.** It keeps when the file came, its windows, and when each window went. A job holds it if it read one of those windows in between. For a file
that went under earlier rules, every earlier job over the windows that it has now is marked.

**Test.** `crates/catalog/tests/state/withdrawals.rs`: `an_expired_file_is_withdrawn_from_just_the_jobs_that_read_it_however_it_is_named_again` and
the two after it. No job was marked before.

**Cost.** Up to a quarter of a million files, of an estimated ten bytes each.

**Tried.** A record for each listing was weighed. A file of late rows has 96.
