# A restart of the example collector made a false gap

**Found by.** An independent tester (a model).

**How it showed.** After a pause longer than the retention, its last window was said to lack rows and files.

**Cause.** It sent its last file and receipt again at every start.

**Fix.** It leaves a mark while it sends, and sends again at a start only if the mark is there.

**Test.** `tools/check/service/example_collector.py`: `a_stop_loses_no_reading_and_a_start_repeats_none`.

**Cost.** None.
