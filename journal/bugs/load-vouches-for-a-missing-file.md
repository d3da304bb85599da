# One load vouched for a file that it lacked

**Found by.** Reading.

**How it showed.** A folder without Tuesday's file made Tuesday final and empty. Yet hourly files that were loaded one by one each needed an operator.

**Cause.** The rule asked which files came in one command, which says nothing of whether one is missing.

**Fix.** A file speaks for the stretches inside it. One between files is whole only if the readings keep their pace across it, however the files were loaded (`input/src/links.rs`, `coverage.rs`).
For files of one window, the pace is the shortest step nearby, if it divides a day or is a day, a week or a month. One load also speaks for what is empty at the same time every day.

**Test.** `loads::nothing_vouches_for_a_missing_file_however_the_others_are_loaded` of `input`, and its neighbours.

**Cost.** If every second file is missing from the start, the log is that of half-hourly readings, which 0.6.0 promised to make final.
Only a declared pace would tell them apart. Version 1 noted only a load's span, so its loads vouch as before.

**Failed attempt.** An independent tester (a model) broke the first rule: two missing mornings passed for nights, readings every 20 minutes left gaps, and a withdrawal cost the nights or the pace for good.
A night is now compared with a week on each side, and a load speaks for steps of up to an hour that are usual in it.

**Since.** The estimates have given way to [stated spans](../stated-spans.md).
