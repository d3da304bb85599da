# `deduplicate.sql` counted a moved reading twice

**Found by.** An independent reader (a model).

**How it showed.** 5 kW on F1 beside its correction, 6 kW on F2.

**Cause.** The feeder was part of the key, to save a shuffle.

**Fix.** It no longer is.

**Test.** `a_reading_whose_correction_changes_its_feeder_counts_once`.

**Cost.** A grouping by feeder above it takes a second stage.
