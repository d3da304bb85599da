# Rows without values counted as present

**Found by.** An independent tester (a model).

**How it showed.** A feeder's peak fell by 90%, with a missing share of 0.

**Cause.** The main job counts rows.

**Fix.** The manual schedules `recipes/measured_load.sql`, which counts values. The main job stays as it is, since every benchmark rests on it.

**Test.** `the_scheduled_load_is_the_main_job_but_counts_no_empty_reading`.

**Cost.** A schedule that has the old SQL must be set again.
