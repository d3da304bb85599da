# A box that was moved or replaced counted its files twice

**Found by.** An independent tester (a model).

**How it showed.** A feeding box was moved by the manual's steps, and sent a file again as `doctor` advised. The final result had 50 rows of 40.

**Cause.** The box got a new number, and the log knows files by their box's number.

**Fix.** The roster remembers the boxes that have left. One that returns under its name gets its number again, with a new secret.

**Test.** `a_box_that_returns_under_its_name_has_its_files_but_not_its_old_secret` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** A box that left under 0.4.0, or that returns under another name, is still a new box.
