# A copy that was compressed otherwise kept withdrawn rows in

**Found by.** An independent tester (a model).

**How it showed.** A final result had the withdrawn 9,000 kW.

**Cause.** With a key, copies were found only by their packed bytes, and their content was not hashed.

**Fix.** It always is, and a withdrawal goes by it.

**Test.** `tombstones::with_a_key_a_withdrawal_reaches_a_copy_that_is_packed_otherwise` of `input`.

**Cost.** One more SHA-256 for a compressed file of a table with a key.
