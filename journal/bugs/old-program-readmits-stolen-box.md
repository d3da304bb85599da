# `rotate` by 0.4.0 let a stolen box back in

**Found by.** An independent tester (a model).

**How it showed.** It took up a newer roster, dropped the list of departed boxes, and sealed the next to the stolen box's secret.

**Cause.** That list was added without a new format number.

**Fix.** Rosters have format 2, which older programs refuse to take up.

**Test.** `a_roster_is_not_in_the_format_of_programs_that_know_of_no_departed_box` in `crates/xorcast/tests/processes/deployment/changes.rs`. The
format was 1.

**Cost.** It holds from the first change after the upgrade. Older boxes refuse such a roster, so the operator's machine is upgraded last, as before.
