# A recovered log served before the results were handed in

**Found by.** An independent tester (a model).

**How it showed.** With 3,000 results at 1 Mbit/s, committed jobs gave 404, and one committed a second output.

**Cause.** The log opened after 60 s whoever was still at it. A hand-in began again after each timeout, one unreadable file ended it, and 32 long jobs
passed the limit of an entry.

**Fix.** The log waits for every box that is up while any hand-in advances, and `status` names them. A hand-in goes in batches by bytes, resumes, and
skips what cannot be read. `cluster recover` waits for the end.

**Test.** `a_recovered_log_serves_only_once_all_is_handed_in_however_long_that_takes` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** A box that is up and never answers holds the opening back by 60 s, as before.
