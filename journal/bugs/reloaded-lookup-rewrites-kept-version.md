# Reloading a lookup table overwrote a pinned version

**Found by.** An independent tester (a model).

**How it showed.** After `SET (time_zone)`, a late row moved an old window's load to another feeder.

**Cause.** An unconfirmed version got the objects of the new reading.

**Fix.** Unless the objects are the same, the files are read once more by the definition of that version.

**Test.** `spool::resending::a_lookup_version_that_is_stored_again_keeps_its_values` of the process tests.

**Cost.** Until the upgrade is finalized, a lost version is mended only by equal objects.
