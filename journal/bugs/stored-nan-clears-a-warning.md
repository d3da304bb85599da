# A NaN that 0.8.0 had stored still cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A feeder's rating was NaN when the grid was upgraded. `18 > NaN` is false, so its overload was cleared.

**Cause.** A NaN became NULL only as a file came in. A lookup table's rows stay for ever, also through `--merge-on`.

**Not mended.** The upgrade's steps now say to load such a table again with those cells empty. The same bytes would make no new version.

**Tried.** A step above each scan of a lookup table that makes a NaN NULL. The tester's script held with it. But stored input must give the results that it gave, and `stored_input_gives_the_same_results_from_whole_chunks_and_from_shards` failed, since its lookup table has NaNs. So it was taken out. A new version without them, made when an upgrade is finalized, would keep both.

**Test.** `known_issue_a_nan_that_a_lookup_table_has_stored_compares_as_a_number` in `crates/query/tests/stored_nans.rs`.
