# Short parameters took 370 MiB

**Found by.** An independent tester (a model).

**How it showed.** Five messages killed a box.

**Cause.** All were spelled out before the total was checked.

**Fix.** The total is checked as they are.

**Test.** `test_short_parameters_cannot_grow_without_bound` in `tests/postgres/clients_check.py`.

**Cost.** None.
