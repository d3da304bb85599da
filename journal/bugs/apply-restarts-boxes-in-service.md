# `apply` restarted boxes that were in service

**Found by.** An independent tester (a model).

**How it showed.** With one of three boxes dead, that stopped the log.

**Cause.** A box that had not yet asked another for its roster took the operator's push for a sign that it had started behind.

**Fix.** Only a roster that it fetches shows that, and it asks every second until some box has answered.

**Test.** `the_operators_push_restarts_no_box_even_if_no_other_has_answered_it_yet` in `crates/xorcast/tests/processes/deployment/settings.rs`. It fails
if a push counts as a fetch does.

**Cost.** Nothing measurable.
