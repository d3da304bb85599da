# A window was final without a collector that was installed while its box was down

**Found by.** An independent tester (a model).

**How it showed.** It had 10 of 20 rows.

**Cause.** A box that had denied a folder was never asked again.

**Fix.** From cluster version 2 on, a silent box is presumed to feed again until it denies that, if most boxes feed the table. **Open** for other tables.

**Test.** `a_table_that_most_boxes_feed_waits_for_a_silent_box_that_had_no_folder` and its `known_issue_` neighbour in `crates/xorcast/tests/processes/spool/unknowable.rs`.

**Cost.** Such a table waits for a dead box that never fed it, until `table stop-feeding --node`. Each silence costs two entries.

**Tried.** Presuming it for every table was rejected. A dead box with a new folder looks just like one without, and a dozen are always dead, so a table with a few sources would never be final.
