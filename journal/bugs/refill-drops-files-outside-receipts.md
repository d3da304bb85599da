# A refill undid a correction that its window's receipts had not named

**Found by** an independent tester (a model).

**How it showed.** A window expired, and was sent again with its receipt. After a withdrawal and `dismiss`, its right final result gave way to one with a value that had been corrected. The correction had come in the next window's file, by a single `ingest`, or from a collector that died.

**Cause.** Receipts were taken to prove a refill, though they had never named all of the window's files.

**Fix.** Under version 2 an expiry records whether they had. If not, or if that is unknown, only the same files prove the refill.

**Test.** `a_refill_needs_the_files_that_its_own_receipts_had_not_named`.

**Cost.** Such a window needs a backfill if it is filled again from other bytes.

**Tried.** Weighed: counting rows less those withdrawn, which a mended file defeats. Always asking for the same files would end refills from a new export, which the manual allows.
