# A backlog after a small first job went to one box

**Found by.** An independent tester (a model).

**How it showed.** A window's first job had ten rows. Its revision of 800,000 was one task, on a box of 128 MiB that grew to 291.

**Cause.** A charter has as many shares as its first input is worth, and was dealt again only if some segment had grown out of proportion. And an owner joined all that a layer had for it in one buffer, which it then copied twice.

**Fix.** A charter records the growth that it foresaw. It is dealt again once the input is twice that, if a share would not fit its box while half of the segment has none. Input that fits no shares goes to the ordinary stage, as without a charter.
A share's rows are kept and read in portions of about 1 MiB, which can spill. That also holds for a hot key, which no dealing helps.

Counted from the end of the ingest, the largest box then peaked at 128 and 159 MiB in two runs, against 294. The tester's script counts the ingest too, and still fails in most runs for [another cause](bursts-of-files-fill-a-keeper.md).

**Test.** `a_backlog_after_a_small_first_job_is_dealt_to_all_boxes` in `crates/job/tests/waves/rounds.rs`, and `a_shares_large_layer_is_kept_and_read_in_portions` in `parcels.rs`.

**Cost.** The rows of the first job are shuffled again. A layer is copied once less.

**Tried.** Dealing again at any doubling. Rounds on boxes with little memory then lost their rows to growth that the charter had foreseen, and got the same shares back.
