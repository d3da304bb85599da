# A lookup load could land after its table had been altered or made again

**Found by.** Reading.

**How it showed.** Not seen in a run. The version would lack a column that its files have.

**Cause.** The definition was compared just before the entry, and not by it.

**Fix.** The entry carries the position of that comparison, and is refused if the table has been defined since.

**Test.** `crates/catalog/tests/state/overtaken.rs`: `a_lookup_table_takes_no_files_that_were_read_by_an_earlier_definition`. With the entry's
condition ignored, the files were taken.

**Cost.** Nothing measurable.
