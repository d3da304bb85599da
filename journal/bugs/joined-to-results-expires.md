# A table that was joined to results expired just as an absent box returned

**Found by.** An independent tester (a model).

**How it showed.** Four of six joined results stayed provisional.

**Cause.** A schedule's results counted as settled once its input was, and not once they had run again. A second rule held all expiry while a job was
due, but for an hour at most, and not between two tries of a job.

**Fix.** One rule takes the place of both: all that a window's own query reads stays while that window is owed a job, or reads input or results that
have yet to settle. It covers what running jobs read, since one may end just before the expiry is in the log.

**Test.** `a_table_that_is_joined_to_results_stays_until_those_and_the_join_have_run_again` and
`a_window_whose_job_cannot_read_its_input_keeps_it_for_an_hour_of_tries` in `crates/schedule/src/needs/tests.rs`.

**Cost.** A window whose job cannot be submitted, as for want of a lookup table, keeps its input for over an hour, within the limits of 1,000 windows
and of the disks. Other input no longer waits with it.
