# A receipt waited for a late file that had been acknowledged

**Found by.** An independent tester (a model).

**How it showed.** The file's own window had expired. The next window's further receipt named it, and its corrections got no final result.

**Cause.** A file without a kept listing was as if it had not come.

**Fix.** A spooled file is remembered while a kept window's receipt may name it.

**Test.** `crates/catalog/tests/state/expiry.rs`: `a_further_receipt_does_not_wait_for_a_late_file_whose_own_window_has_expired`.

**Cost.** Nothing measurable.
