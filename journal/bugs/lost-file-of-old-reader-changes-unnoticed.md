# A lost file of 0.6.0 could return with other values unnoticed

**Found by.** Reading.

**How it showed.** The mended reader gave other values, which took the place of the lost ones under results that stayed current.

**Cause.** Equal options and counts of rows were taken for an equal reading.

**Fix.** For a listing of version 1, or from before an `ALTER`, the stored objects are compared. If they differ it is a new reading, and its windows run again.

**Test.** `readings::a_lost_file_of_an_older_reader_that_returns_with_other_values_outdates_its_results` of `input`.

**Cost.** Other packing causes a needless rerun. Late rows are compared only by size, and expired ones not at all. A file that the mended reader refuses is set aside, and must be withdrawn and mended.
