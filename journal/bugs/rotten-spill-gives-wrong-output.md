# A rotten spill gave a wrong sum

**Found by.** An independent tester (a model).

**How it showed.** 11 flipped bits in a job's spill file gave a wrong committed sum, or failed the job for good.

**Cause.** As [for lookups](rotten-lookup-gives-wrong-output.md). DataFusion's own spill files had no checksums either.

**Fix.** Both are blobs, whose reads are [checked](../checked-files.md). Damage is the box's fault, so the task moves.

**Test.** `a_flipped_bit_fails_the_reads_of_its_blob_alone` in `crates/model/src/scratch.rs`, and `a_damaged_spill_is_the_boxs_fault` in `crates/query/src/run/spill_files.rs`. Both use the new types, so only the script was seen to fail.

**Cost.** As there.
