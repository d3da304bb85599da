# Another source's compressed copy counted twice

**How it showed.** In a table without a key, two sources delivered one file, one of them in gzip. Both receipts were met, and the final result had every row twice. 0.5.0 mostly refused such a copy, by its chunks.

**Cause.** Equal files were told by the digest of their bytes.

**Fix.** The reader hashes what it decompresses. Files are equal if their bytes or their contents are, and so is a withdrawn file's return. Receipts still name the bytes.

| Option | Why not |
|---|---|
| Let the listing's BLAKE3 be that of the content | Stored files would get another digest when they come again, and their results would look stale |
| Compare chunks, as 0.5.0 did | They change with the table's columns and with the codec |
| Decompress again beside the other digests | It needs no change to the reader, but gzip's decompression is the larger part of reading such a file |
| **SHA-256 of the content, while it is parsed** | Chosen. A plain file has that digest already, also if 0.5.0 stored it, so only compressed files add to the index. A table with a key pays nothing |

**Limit.** A copy in Parquet, with other line ends or in another order is another file. The key is the rule for those.

**Test.** `a_compressed_copy_from_another_source_is_in_doubt_by_either_route`, and three in `crates/input/tests/rules/doubts.rs`.
