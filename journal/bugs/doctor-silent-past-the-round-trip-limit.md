# `doctor` said nothing of round trips between 500 and 700 ms (X19)

**Found by** an independent tester (a model), who compared the manual's pages.

**Cause.** `doctor` had a limit of its own.

**Fix.** It uses the grid's 500 ms, with 50 ms for the boxes' own time.

**Test.** `each_ailment_is_named_once_under_its_own_check`, now at 600 ms.

**Cost.** None.
