# A box acknowledged other rows than it was sent

**Found by.** An independent tester (a model).

**How it showed.** With one bad read in five, 5 of 1,900 uploaded rows changed, and 153 of 640 streamed rows went missing.

**Cause.** Uploads, streams' files and the rows of a transaction passed through files without checksums. A spooled file was read once to parse it and once to hash it, and nothing compared the two.

**Fix.** The engine reads files only through a [`CheckedPath`](../checked-files.md). The sender gets a 503, and a spool tries again.

**Test.** `an_upload_that_the_disk_has_damaged_is_not_acknowledged` in `crates/xorcast/tests/processes/api.rs`.

**Cost.** One more copy and hash of each file's bytes. A receipt is read twice. A pipe is refused as input.
