# Two loads vouched for a load that never came

**Found by.** An independent tester (a model).

**How it showed.** With Monday and Wednesday loaded, Tuesday's windows were final and empty. So were those of a withdrawn load between two others, or of one that 0.6.0 took.

**Cause.** The [first fix for gaps](gap-between-loads-is-never-final.md) kept one span over all loads. 0.6.0's spans outlived their rows.

**Fix.** An empty stretch is whole only if the loaded windows at its ends name each other, and still have their rows (`input/src/coverage.rs`). A load names its own neighbouring windows,
unless another load has rows between them, and one more step of its closest pace at each end. `doctor` names any other gap, and `table declare-lost` closes it with a trace in the results.

**Test.** `loads::the_windows_of_a_load_that_never_came_wait_for_it_or_for_an_operator` of `input`, and its neighbours.

**Since.** The rule now goes [by files](load-vouches-for-a-missing-file.md), not by loads.

**Failed attempt.** The first rule looked for other loads only strictly inside a stretch, and at a load's ends too. An independent tester (a model) passed it with a late row in Monday's last window,
and found seams between staggered sources. Now the end windows count, and a series does not vouch for a stretch that is three times as long as all that it has on one side.
It also forgot links with their input, so tomorrow's load could not join today's, and `doctor` searched from `--keep`'s mark.
