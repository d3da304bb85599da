# `doctor` missed a failed window behind a later result

**Found by.** An independent tester (a model).

**How it showed.** A backlog's window failed on its SQL, and nothing said so until its readings had expired.

**Cause.** Troubles were looked for only in windows that have a result.

**Fix.** A window without one is named if its last job failed on its query or was cancelled by hand, for as long as it could run.

**Test.** `a_window_whose_only_job_failed_is_named_behind_later_results_while_it_has_input` in `crates/book/tests/state/troubles.rs`.

**Cost.** None.
