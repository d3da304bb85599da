# A parallel backfill ran every window with no window

**Found by.** An independent tester (a model).

**How it showed.** The register recipe committed 430 kWh for 96, as final.

**Cause.** A batch shared a plan that was made without a window, unless that was refused. `window_start(x)` is not refused: it gives `x`.

**Fix.** The first window's plan is shared only with jobs that have its fingerprint, which has the window if the SQL names an edge (`Plan::also_answers`).

**Test.** `windows_that_run_side_by_side_each_have_their_own`.

**Cost.** SQL that names the column `window_start` is planned for each window too.
