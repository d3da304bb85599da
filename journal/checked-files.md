# Checked files

Packs, the log and streams' pages have checksums. Nothing else that passed through a box's disk had, and an independent tester (a model) got wrong committed sums from a dozen flipped bits.

## Where bytes pass through a file

| Place | Now |
|---|---|
| Blobs: map output, lookups, bags of medians, outputs, a transaction's cells | `Scratch::spill` takes the sums, and `Blob::read` checks them |
| DataFusion's spills, and rows that wait for a PostgreSQL client | Blobs |
| Uploads, a stream's or a transaction's joined file, a write's Parquet, a merge's kept rows, an answer's Parquet | `CheckedWriter` |
| Spooled files, linked files and receipts | `CheckedPath` learns the sums at the first read, and every page is read at least twice |
| A collector's files | Their digest is in their name, since another process writes them |

## Options

| Option | Why not |
|---|---|
| Checksums inside the file | They cost no memory, but do not serve files that others wrote, so there would be two mechanisms |
| One digest for each file or blob | Lookups and Parquet read small ranges, and would have to read all |
| Hashing a spooled file while it is parsed | Parquet is read out of order and in part, and some CSV twice |
| **32 bits of XXH3 for each 4 KiB, in memory** | Chosen. It takes 1 MB for each GB on the disk, outside the budget, and misses one damaged page in four billion |

Decoders turn a failed read into "the file is damaged", or pass over it. That would have refused a sound file for good. So a mismatch sticks to the file: all later reads fail, and the reader looks at it before it believes a decoder.
A kept lookup that has met one is built anew. Otherwise its box would fail every job until it restarted.

## What is not covered

A spooled file that rots before its first read is caught only by its receipt. A schedule's kept rows that are damaged stay until their window is done, and fail their owner's task each time.
The simulator's disks do not yet damage these files.
