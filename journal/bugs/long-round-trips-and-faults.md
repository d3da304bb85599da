# With long round trips and s faulty boxes, an ingest or a job can fail (no longer seen)

**Found by.** `xorcast-sim --delay-ms 400`, in 2 of 60 seeds.

**How it showed.** In seed 9, no file could be ingested. In seed 59, a job could not store its output.

**Cause.** In seed 9 the first leader and s - 1 others die 0.1 s after the election, which is less than a round trip. The log then waits as after a power cut, so this is the known issue of the first leader, made likelier. In seed 59 exactly s + 1 boxes are left, and one that is alone on its segment is called "not answering" in every try. Why was not found.

**Fix.** None was aimed at it. The first 600 seeds now keep every promise at that delay. The known issue of the first leader remains.

**Test.** `crates/sim/tests/seeds.rs`: `files_are_ingested_over_long_round_trips`.

**Cost.** None.
