# With `skipped_hour`, a missing key refused everything

**Found by.** An independent tester (a model).

**How it showed.** One line without its key cost 200 good ones, all year.

**Cause.** A filler may lack its key, so that check waited until bad rows had been sifted out.

**Fix.** It waits only for rows in or at the edge of a skipped hour.

**Test.** `crates/table/tests/guesses.rs`: `a_row_without_its_key_is_bad_also_where_fillers_are_dropped`.

**Cost.** None.
