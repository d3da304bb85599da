# A mended file kept its misread values

**Found by.** An independent tester (a model).

**How it showed.** A final result had 3,625 kW for 3.625.

**Cause.** A new reading replaced only the windows whose row count differed.

**Fix.** It takes back every listing of another reading.

**Test.** `readings::a_flawed_file_that_is_mended_keeps_nothing_of_its_old_reading` of `input`.

**Cost.** None.
