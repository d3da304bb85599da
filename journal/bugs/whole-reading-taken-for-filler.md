# A row whose only reading was a whole number passed for a filler

**Found by.** Reading.

**How it showed.** With `skipped_hour = 'filler'`, a row with 500 Wh and no power factor was dropped without a word.

**Cause.** Beside a fraction, every integer was taken for an ID.

**Fix.** A filler may have a whole number other than 0 only in a column that the key, the version or `series` names. Otherwise the file is refused, or in a write that row.

**Test.** `crates/table/tests/guesses.rs`: `a_filler_has_no_whole_number_but_those_that_are_declared_to_name_its_meter`.

**Cost.** A table whose feeder is a number outside its key needs `series`.

**Tried, and undone.** Taking a number for an ID if a row within an hour had the same. A reading that equalled its neighbour's was dropped, and so was any among numbered meters, as an independent tester (a model) showed with `filler-drops-reading-of-numbered-meters`.
