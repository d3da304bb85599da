# A second export kept withdrawn readings

**Found by.** An independent tester (a model).

**How it showed.** The folder had 201,998 kW for 2,000.

**Cause.** A window without rows was skipped.

**Fix.** Its file is removed. If the answer is provisional, as for an expired window, the command stops instead: the file may be the only copy.

**Test.** `tests/streams/senders_check.py`: `test_a_second_export_has_no_withdrawn_rows`.

**Cost.** None.
