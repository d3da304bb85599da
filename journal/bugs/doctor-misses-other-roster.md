# `doctor` took any roster of the right number, or a higher one, for its own

**Found by.** Reading.

**How it showed.** In a test, a box with another copy's roster of the same number passed as `ok credentials`.

**Cause.** It asked only whether a box's number was too low.

**Fix.** It compares the roster's bytes.

**Test.** `doctor_tells_two_rosters_of_one_number_apart` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** Nothing measurable.
