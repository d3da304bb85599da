# A slow clock silenced a small island

**Found by.** An independent tester (a model).

**How it showed.** The first of three boxes restarted an hour slow. Nothing was raised, and nothing was called stale.

**Cause.** Without three clocks that agree it went by its own, by which no window was overdue.

**Fix.** An island whose time is not confirmed says that its alerts are stale.

**Test.** `an_island_whose_clock_is_not_confirmed_says_so_and_goes_on_raising` in `crates/warn/tests/levels`.

**Cost.** It still cannot raise the present window's keys. An island of one or two boxes says so after a restart, even with right clocks.
