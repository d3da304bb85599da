# `dismiss` gave up another box's refused file without a word

**Found by.** An independent tester (a model).

**How it showed.** The window was final with 300 of 600 readings.

**Cause.** The command took no source, and struck off every refused file.

**Fix.** The box resolves it to files first, and refuses those of several sources. The command, its output and its audit line list them.

**Test.** `spool::operators::a_dismissal_is_for_one_source_unless_it_says_otherwise` of the process tests.

**Cost.** Such a window needs `--all-nodes`.
