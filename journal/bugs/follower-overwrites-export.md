# A follower replaced the files of an export

**Found by** an independent tester (a model): `follower-overwrites-export`.

**How it showed.** `schedule follow` into an export's folder put results in place of the readings, and exited with 0.

**Cause.** Both name files by their window, and only `export` looked for the other's mark.

**Fix.** A follower without a cursor refuses a folder that has `.exported`. An export of 0.6.0 has no such mark, so it is not protected.

**Test.** `test_readings_are_exported_by_window` in `tests/results/history_check.py`.

**Cost.** None.
