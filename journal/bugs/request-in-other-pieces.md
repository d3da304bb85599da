# A long `COPY` was not known when it came again in other pieces

**Found by** an independent tester (a model).

**How it showed.** One that had counted under 0.6.0 counted again after the upgrade. One of over 120 MiB got "send them again".

**Cause.** Rows are read in batches that end where the client's messages do. 0.6.0's name for a file has a digest for each batch, and our files were cut between batches.

**Fix.** A request is one file, whatever its length. All but the last of 0.6.0's digests are of no bytes, so its names for the same rows differ only in their number. Each possible number is looked up.

**Test.** `test_a_long_request_is_known_in_other_pieces` in `tests/postgres/clients_check.py`, and `a_request_of_cluster_version_1_counts_once_in_other_pieces`.

**Cost.** Three repeats of a request of version 1 still count twice, as in 0.6.0: after an `ALTER`, in other pieces while a box with 0.6.0 leads or takes it, and in other pieces if it has over 16 MiB of compressed rows. The log has only a hash of its ID.
