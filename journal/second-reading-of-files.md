# A second reading of the reader, the spool and the vault

## Three changes that might have weakened a check

| Change | Verdict |
|---|---|
| `any_text_that_the_csv_crate_writes_reads_back` leaves out rows that could be ditto marks | Right in kind: the same bytes are two rows, and a refusal is the only safe answer. But it was too wide, and flaky. It trimmed a last tab, so about one case in 400 failed. And it let the reader refuse any cell whose first and last lines had the delimiter. Now both lines must also have an odd number of quotes. 3,000 cases pass |
| `is_part_of_another` in `ranges.rs` | Sound. A table is excused only from a window that is not one of its own, lies inside one of its own that the job reads, and has no files or tombstone. Every row of that time is in the window for which receipts are asked. If that window is not read, the job is refused |
| The spool's test of wild times | No weaker. The old case (the file waits, and `dismiss` keeps its good rows and counts the other) is still there, beside a mended copy. It now also checks that the mended window reports no row as set aside |

## Do the tests fail without their fixes?

The reader's newer tests were run on the reader of 0.4.0: 38 of 42 fail. The other four guard against what a later fix broke or might break (two about
notes that span lines, a large marker, and the turns of a wide file's columns). The test of `examine` cannot be built there.

Each fix that `vault/tests/vault/confirm.rs` and `node/tests/node/spool_syncs.rs` guard was turned off, and each test then failed. The audit on a thin
link failed only with both halves of its fix off. More boxes on that link showed [a further fault](bugs/survey-times-out-on-thin-link.md).

## Files as people save them

175 variants of three samples (other delimiters, encodings, titles, spellings of numbers and dates) gave no misreading. The 28 refusals are of files
that are damaged, ambiguous or not of the declared type, and each names its cause.

## A failure of `ingest` after the listing

It cannot be ruled out: the answer may be lost, and keepers are asked only after the listing, since no survey sees a file before it. Each such
failure is `unavailable`, and the same request again changes nothing or restores the file. The message and the manual now say that the file may count.
