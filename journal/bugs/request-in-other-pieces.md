# A long `COPY` was not known when it came again in other pieces

**Found by** an independent tester (a model).

**How it showed.** One that had counted under 0.6.0 counted again after the upgrade. One of over 120 MiB got "send them again".

**Cause.** Rows are read in batches that end where the client's messages do. 0.6.0's name for a file has a digest for each batch, and our files were cut between batches.

**Fix.** A request is one file, whatever its length. All but the last of 0.6.0's digests are of no bytes, so its names for the same rows differ only in their number. Each possible number is looked up, also under the table's last eight definitions, which are part of the file.

**Test.** `test_a_long_request_is_known_in_other_pieces` in `tests/postgres/clients_check.py`, and `a_request_of_cluster_version_1_counts_once_in_other_pieces` and `..._after_an_alteration`.

**Cost.** A request of version 1 that comes again in other pieces, or after an `ALTER`, still counts twice as in 0.6.0 while a box with 0.6.0 leads or takes it, or if it has over 16 MiB of compressed rows. So does one of under 256 KiB after an `ALTER`, until the upgrade is finalized. The log has only a hash of its ID.
