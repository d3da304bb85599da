# Queries made the witnesses forget the IDs of jobs

**Found by.** Reading.

**How it showed.** In a test, 1,000 queries followed a job. The voters and its holders were wiped, and after a forced recovery its ID gave a second
output.

**Cause.** Each query took one of the 1,000 places for IDs, though no recovery brings a query back.

**Fix.** A witness notes only the entry of a query.

**Test.** `queries_do_not_make_the_witnesses_forget_a_job` in `crates/catalog/tests/cluster/identity.rs`.

**Cost.** Nothing measurable.
