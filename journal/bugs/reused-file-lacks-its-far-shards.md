# A file that was sent again was acknowledged without its far shards

**Found by.** An independent tester (a model), in the fix for [late listings](late-listing-stores-the-file-again.md). No release had it.

**How it showed.** A load into a table with `survive = 'segment'` failed, the far keepers were re-imaged, and the load was sent again and acknowledged. The loss of the files' own segment 12 s later lost 3 of 9.

**Cause.** The first try's objects were used again if they could still lose s boxes. That says nothing of the loss of a segment.

**Fix.** In such a table they are used again only if no keeper is down or lacks its pack.

**Test.** `crates/node/tests/node/late_listings.rs`: `a_file_that_must_survive_its_segment_is_stored_anew_once_a_far_keeper_is_lost`.

**Cost.** Such a file waits for all of its keepers' answers when it comes again, and is stored anew after any one loss.
