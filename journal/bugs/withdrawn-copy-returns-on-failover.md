# A withdrawn twin counted again after a failover

**Found by.** An independent tester (a model).

**How it showed.** The final result had 20 rows for 10.

**Cause.** Bytes had a tombstone only if no listing of them stayed.

**Fix.** A new push by a named source is in doubt if any listing of its bytes was withdrawn.

**Test.** `tombstones::a_withdrawn_twin_that_fails_over_is_in_doubt_until_it_is_withdrawn_again` of `input`.

**Cost.** None.
