# A re-imaged box whose link came up late ran with the s of its old file

**Found by.** An independent tester (a model).

**How it showed.** It kept s = 3 in a grid of three, and took no file.

**Cause.** Settings are read at the start, and it had started before it could fetch the roster.

**Fix.** A box that gets a roster with other settings before it has been in touch saves it, and starts again in place.

**Test.** `a_box_that_started_out_of_reach_on_its_old_file_takes_the_present_s` in `crates/xorcast/tests/processes/deployment/settings.rs`. Before the
fix it kept its s.

**Cost.** Nothing measurable.

**Tried.** Restarting at every change of the settings was weighed. All boxes would restart at once.
