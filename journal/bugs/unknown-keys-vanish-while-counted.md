# The list looked clear while a result was judged

**Found by.** An independent tester (a model).

**How it showed.** For up to 2 s after each result, it had the new window with no key unknown.

**Cause.** The window was listed as soon as its rows were read.

**Fix.** A window is listed once its keys are judged. Until then the last one's unknown keys stand.

**Test.** `unknown_keys_stand_while_the_next_result_is_judged_and_if_that_has_no_rows` in `crates/warn/tests/levels`.

**Cost.** None.
