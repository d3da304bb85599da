# A declared encoding garbled text

**Found by.** An independent tester (a model).

**How it showed.** UTF-8 with a byte-order mark was decoded as windows-1252, so groups split. Bytes that an encoding lacks became U+FFFD, so IDs
merged.

**Cause.** The library strips a UTF-8 mark and keeps the declared decoder, and it replaces bad bytes.

**Fix.** The mark chooses the encoding. Decoded text with U+FFFD in a declared column is refused.

**Test.** `crates/table/tests/csv_files.rs`: `a_byte_order_mark_goes_before_the_declared_encoding`, `bytes_that_the_encoding_lacks_are_refused`.

**Cost.** A UTF-16 file that really has U+FFFD in a declared column is refused too.
