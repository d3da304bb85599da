# A meter with a fast clock kept every window provisional

**Found by.** An independent tester (a model).

**How it showed.** With the example collector, 5 of 5 windows had files that no receipt named.

**Cause.** The outbox forgot a file by its age, though it had rows of a window yet to come.

**Fix.** A file stays until its windows, up to a day ahead, have a receipt or are as old as `--keep-hours`.

**Test.** `tools/check/service/example_collector.py`: `a_file_stays_until_the_window_of_its_latest_row_is_over`.

**Cost.** Such files stay in the outbox up to a day longer.
