# A spooled file that was pushed for a new column left it empty

**Found by.** An independent tester (a model).

**How it showed.** `ingest` said that it had been acknowledged before.

**Cause.** A push does not split rows by window, so it could not take the listings' place.

**Fix.** The log refuses such a push, and the box then stores the file by window, as a spool would. One of over 256 windows is told to go through the
spool.

**Test.** `crates/xorcast/tests/processes/spool/columns.rs`: `a_spooled_file_of_several_windows_brings_the_column_by_ingest_too`.

**Cost.** Such a file is stored twice.
