# `doctor` said that 892 of 888 objects were short

**Found by.** An independent tester (a model).

**How it showed.** In those words.

**Cause.** An object that several windows or outputs share counted once in the total, and once for each of them when it was short.

**Fix.** It counts once, by its worst listing. Every file and job that a lost object belongs to is still named.

**Test.** `an_object_that_two_files_share_counts_once` in `crates/node/tests/node/upkeep.rs`. Before the fix 2 of 1 were lost.

**Cost.** A survey keeps the ID of each short object until its end.
