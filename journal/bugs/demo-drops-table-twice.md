# `demo` could fail with "there is no table" on a busy machine

**Found by.** The project's own tests.

**How it showed.** Its test failed once, at a load of 400.

**Cause.** By reading: its request to drop the table did not say which, so a repeat through a second box found none.

**Fix.** It gives the table's `created_at`, as `table drop` does.

**Test.** `one_shot::the_demo_checks_its_results`, which meets the race only by chance.

**Cost.** Nothing measurable.
