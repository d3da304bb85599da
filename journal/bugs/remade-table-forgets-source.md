# A table that was made again forgot a source

**Found by.** An independent tester (a model).

**How it showed.** The only feeding box was cut off meanwhile. One of its two sources then sent `none`, and the window was final.

**Cause.** A receipt did not say which table it was meant for.

**Fix.** A spool's receipt says how far it has seen the log. It is refused if the table is younger, and the spool then tells of all its sources first.

**Test.** `crates/catalog/tests/state/sources.rs`: `a_spools_receipt_is_for_the_table_that_the_spool_knows`.

**Cost.** Nothing measurable.
