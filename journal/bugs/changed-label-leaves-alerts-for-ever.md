# A changed receiver kept its old alerts, and never got the held ones

**Found by.** An independent tester (a model).

**How it showed.** After a label was changed, the old alerts fired for ten years. Under the new labels, held and stale warnings never came (`new-label-never-gets-held-warnings`).

**Cause.** The old receiver was dropped without a last visit. What an Alertmanager had had was noted by its start alone, so absence under other labels passed for an island's all-clear.

**Fix.** The log keeps a former receiver until it is closed out. What has been told is noted by the receiver's address, labels and time of setting too.
A tester broke the first attempt twice. It closed out what only an island had, which then was nowhere (`close-out-ends-an-islands-warning`): that now stays until the island is back. And it went by the setting's version, which begins anew in a restored grid (`restored-grid-never-sends-held-warnings`).

**Test.** `test_a_receiver_that_changes_is_closed_out_and_gets_what_is_held` in `tests/warnings/delivery_check.py`.

**Cost.** A former receiver's password is kept for up to a week. `remove-receiver` now ends Alertmanager's alerts.
