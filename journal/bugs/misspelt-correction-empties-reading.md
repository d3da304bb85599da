# A correction with a misspelt field emptied its reading

**Found by.** An independent tester (a model).

**How it showed.** The write was taken, and its higher version replaced the reading with NULL.

**Cause.** The guard against misspelt names took the version for a reading, and so it did any tag outside the key. CSV and Parquet had no guard where the readings are optional.

**Fix.** In every format, a row with a field that the table lacks needs a field for one of its readings. The version is none, and tags count only if they give all of them.

**Test.** `a_correction_whose_field_is_misspelt_is_not_stored` in `crates/table/tests/writes.rs`.

**Cost.** A row that names one reading rightly and another wrongly is still taken with a warning, since senders may bring fields that the table lacks, and leave others out.

**Still open:** `known_issue_a_correction_that_names_one_value_rightly_is_stored_without_a_misspelt_one`, in the same file.

**Tried, and undone.** Refusing a row with a version, if its unknown name looks like a column that it leaves out. Electrical names all look alike: first readings with `kva` and no `kvar` were refused, and Telegraf drops those. Only the stored rows show what is a correction, and a write does not read them.

**Weighed.** The exact form of that rule refuses every row of a table with versions that has an unknown name and leaves out a column, until the table lists the name. A misspelt correction has byte for byte the form of a row that the manual promises to store, so it refuses the same first readings (`first-readings-refused-as-misspelt`). For files alone (`misspelt-correction-in-a-file-empties`), each `ADD COLUMN` would stop every spool whose files have a column to spare. The manual promises both. `NOT NULL` guards a reading, and the earlier row stays stored, so withdrawing the correction brings it back.
