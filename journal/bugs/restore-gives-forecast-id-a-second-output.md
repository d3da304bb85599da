# A restore gave a forecast job's ID a second output

**Found by** an independent tester (a model).

**How it showed.** An ID over tomorrow's window gave 105, and after a restore 5, without `--new-id`.

**Cause.** Any window after the restore was taken as proof of a new job.

**Fix.** Every unknown ID needs `--new-id`, until an operator has said how far ahead the lost jobs read: `confirm --jobs-ahead`.

**Test.** `after_a_restore_an_unknown_id_over_a_window_to_come_is_refused`, and `a_lost_id_over_a_forecast_is_refused_even_once_its_window_has_begun`.

**Cost.** One command after a restore, if clients submit named jobs.

**Tried.** Letting an ID pass once its window had begun only put the second output off.
