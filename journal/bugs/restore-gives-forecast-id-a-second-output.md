# A restore gave a forecast job's ID a second output

**Found by** an independent tester (a model).

**How it showed.** An ID over tomorrow's window gave 105, and after a restore 5, without `--new-id`.

**Cause.** Any window after the restore was taken as proof of a new job.

**Fix.** Partial: the window must also have begun. An ID that comes again later than that still runs again. Refusing every unknown ID would close that, but would stop all clients of a restored grid for ever.

**Test.** `after_a_restore_an_unknown_id_over_a_window_to_come_is_refused`, and for the rest `known_issue_a_lost_id_over_a_forecast_runs_again_once_its_window_has_begun`.

**Cost.** On a restored grid, named jobs over windows to come need `--new-id`.
