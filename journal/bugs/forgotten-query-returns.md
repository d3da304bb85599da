# A query that the log had forgotten came back

**Found by.** An independent tester (a model).

**How it showed.** A box returned with half a record in its witness file, and a dropped query was listed again.

**Cause.** Such a box hands in all its results, and the leader takes any that it lacks.

**Fix.** Queries are never handed in.

**Test.** `a_witness_with_a_torn_file_brings_back_no_forgotten_query` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** A query that a forced recovery gave up must be asked again.
