# A forced recovery lost a dismissal, and the file counted beside its mended copy

**Found by** an independent tester (a model).

**How it showed.** A refused file was mended and dismissed, and an `ALTER` then made it readable. The recovery took back only the `ALTER`. Both files came again, and a final result had each row twice.

**Cause.** A dismissal was taken for a word that only lets results go. It also holds them back if the file returns.

**Fix.** Boxes keep the digests of dismissed files, and hand them in.

**Test.** `a_file_that_was_dismissed_in_a_lost_history_is_in_doubt_when_it_comes_again` in `crates/input/tests/rules/recovery.rs`.

**Cost.** Such a dismissal waits for most boxes to note it, as a withdrawal does.
