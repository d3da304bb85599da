# A missing share was 0 after `declare-lost`, in a roll-up or once the window had expired

**Found by.** An independent tester (a model).

**How it showed.** A feeder with 100 of 400 readings had the share 0 in an hourly roll-up. A window's share went from null to 0 when its input
expired.

**Cause.** What had been given up was looked up in the ledger at each request, and for a roll-up's first window only.

**Fix.** The log notes it for each job at its pin, over all the windows and results that it reads. A job by hand has a null share then too.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_result_knows_for_ever_what_was_given_up_in_any_window_behind_it`.
`crates/node/tests/node/shares.rs`: `a_job_by_hand_has_no_share_once_...`.

**Cost.** A few bytes for each such job. It is not known for a job whose input expired under 0.4.0, or that a forced recovery took back.
