# The same rows in other bytes counted twice (K19)

**Found by.** Reading.

**How it showed.** Without a key, a copy with other line ends, in another order or in Parquet doubled a final result.

**Cause.** Files were compared only by their bytes.

**Fix.** A box adds up a hash of each row as it reads, and files with the same sum are in doubt as equal ones are (`query/src/row_digest.rs`).
Streams and statements have no such sum, each of which counts by the manual.

**Test.** `spool::duplicates::the_same_rows_in_another_order_or_spelling_are_in_doubt`.

**Cost.** Two short hashes for each cell and 16 more bytes for each file, in tables without a key. A withdrawal still goes by bytes, so that a mended file needs no operator.

**Failed attempt.** An empty line or `sep=;` above the header passed for a title, and a table that declared `comment` or `footer` compared no rows at all. An independent tester (a model) found it (`copy-below-blank-line-counts-twice`).
0.7.0 then spared only files whose skipped text said something, or that had an unread column, as that may be all that names a meter. That was a guess too: an export's title often has only the time of the export, and such a copy counted twice.
Rows are now always compared, and an operator decides: `a_copy_is_in_doubt_whatever_its_skipped_lines_and_unread_columns_say`.
Such files now pay what others did. Three boxes took 440 ns of CPU a row (360 to 500) for a million rows of CSV with the sum, and 390 (300 to 520) without: the medians of seven turns each, by 0.7.0 on a busy machine, with an empty unread column to turn the sum off.
