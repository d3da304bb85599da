# A schedule that was set again hid the windows in between

**Found by.** An independent tester (a model).

**How it showed.** A schedule was removed for two windows. A query and a roll-up over the hour gave 1,800 of 3,600 as final.

**Cause.** `from` became the present window, and nothing before it counted as missing. By reading, windows before it got no corrections either.

**Fix.** A schedule's first window is the first that it has ever run under its name.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_schedule_that_is_set_again_lacks_the_windows_between_and_still_corrects_its_old_ones`.

**Cost.** Nothing measurable.
