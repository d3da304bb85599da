# A CSV output that is loaded back moves by one interval

**Found by.** Reading.

**How it showed.** In a table with `interval_end_seconds`, the interval is taken off a second time.

**Cause.** An output has the very bytes that a meter which stamps in UTC would send for the interval before.

**Fix.** None. **Still open.** Parquet names its writer, and loads back unchanged.

**Test.** `crates/table/tests/guesses.rs`: `known_issue_a_csv_output_that_is_loaded_back_moves_by_an_interval`.

**Cost.** None.

**Tried.** Three ways were weighed. A mark in the output would break programs that read it, and the digests of old results. Refusing times that end in `Z` would refuse the files that the manual asks for. Knowing an output by its digest misses every query's answer, and any output that was corrected, which is why one is loaded back.
