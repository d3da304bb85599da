# An all-clear by a fast clock silenced a key for an hour

**Found by.** An independent tester (a model), in the first form of [kept boards](../kept-boards.md). In 0.8.0 it silenced only the broker.

**How it showed.** An island's first box restarted an hour ahead, and cleared a key. After the rejoin, four committed results had the overload, and nothing was raised.

**Cause.** The box judged though it doubted its clock, and a version from the future overruled every result before it.

**Fix.** Such a box clears nothing. An island's all-clear from the future counts as the oldest word, and the leader counts an island's warning from the future as just before its newest result.
The first attempts did that for committed results too. In the model, a deposed leader then ended true warnings, and raised old ones again.

**Test.** `no_word_on_a_key_by_a_clock_that_was_ahead_overrules_the_results_to_come` and `a_box_that_doubts_its_clock_clears_nothing`.

**Cost.** An island with too few clocks keeps its warnings until it is back.
