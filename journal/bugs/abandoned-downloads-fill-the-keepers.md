# Downloads that nobody waited for filled three segments for minutes

**Found by.** The runs on [2,000 boxes](../large-grid-under-load.md), twice.

**How it showed.** Forty clients fetched an output of 16 MB at once, and some gave up. The next job, with a few faults, had no result after 150 s, and after 100 s the second time.
Over two minutes after the last client had ended, the three segments that keep the output were still full of it, and their boxes had up to 552 MiB of 512.

**Cause.** A client whose first byte was late asked another box every 200 ms, up to 16, and began again after each stall of 3 s. Each box then fetched up to 8 MB.
A fetch went on without limit when its reader had gone, for the sake of impatient clients on thin links. The keepers held every reply until it was sent.

**Fix.** A fetch ends once no reader has come for 10 s, or longer on a thin link (`node/src/recent_parts.rs`). A client's copies take turns, and each stall doubles its patience (`client/fetch.rs`).

**Test.** `a_fetch_outlasts_an_impatient_reader_and_not_one_that_has_gone` and `a_box_whose_first_byte_is_late_does_not_set_all_others_fetching`, in those files.

**Cost.** A download whose first box has just been paused begins 0.3 s later than before.

**Still open.** A box bounds the number of its unsent replies, and not their bytes. A client still gives up after 30 s without a byte.

**A failed attempt.** To hedge only the wait for the headers did nothing, since this route sends them with its first bytes.
