# A copy counted twice if an ALTER had moved its times

**Found by.** An independent tester (a model): `packed-copy-after-alter-counts-twice`.

**How it showed.** After a change of `time_zone`, a loaded file was compressed and loaded again. Both were in final results, an hour apart.

**Cause.** Equal files that go by time were paired only within a window.

**Fix.** A new file is in doubt if earlier options gave the same content other windows, with a key or without.

**Test.** `doubts::a_copy_that_later_options_put_into_other_windows_is_in_doubt` of `input`.

**Cost.** One more lookup for each new file of a table that has been altered.
