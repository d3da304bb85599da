# A repeated withdrawal could take out the mended file

**Found by.** Reading.

**How it showed.** It was not seen on a cluster.

**Cause.** `withdraw` goes by name, and a mended file often has the wrong one's. A repeat, as after a lost answer, then meant the new file.

**Fix.** If the audit trail has the same deed and the name now means other bytes, the request is refused and asks for the digest.

**Test.** `crates/catalog/tests/state/withdrawn_files.rs`: `a_repeated_withdrawal_does_not_take_out_the_mended_file_of_that_name`.

**Cost.** A second file of one name in one window must be withdrawn by its digest.
