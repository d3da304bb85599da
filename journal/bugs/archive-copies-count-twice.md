# Compressed copies in an archive folder counted twice

**Found by.** An independent tester (a model).

**How it showed.** A collector kept gzip copies of its files in a folder that it made inside its spool. The folder became a source, and each row
counted twice. Once an operator had stood in for that source, the result was final.

**Cause.** A file is known by its bytes, and a compressed copy has others.

**Fix.** The same rows give the same chunks, so the log refuses a spooled file whose objects have the sizes and digests of a file from another folder
of that box. Whichever comes second is set aside, with the other's name. The folder still owes receipts, so an operator learns of it.

**Test.** `a_compressed_copy_in_an_archive_folder_does_not_count` in `crates/xorcast/tests/processes/spool/duplicates.rs`.

**Cost.** On a box with several sources, one look at its files of the newest window for each new file. A copy that joins or reorders files is
[kept from being final](archive-copy-after-change-counts.md).

**Tried.** Weighed, not built: taking nothing from a new folder until it has a receipt would leave a second collector's rows out of provisional
results. Hashing the decompressed bytes needs a second digest of every file in the log, made before any archive exists.
