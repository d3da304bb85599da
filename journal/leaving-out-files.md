# A job leaves out single files

**Problem.** Input was left out by segment, because a window keeps its sums by segment and a pin looks at no file. So one lost file took 374 readable ones
with it. And a file that was sent again had to replace a readable copy, if that lay with a dark segment.

| Option | Why not |
|---|---|
| Leave out by box | Still 14 readable files for one |
| The submission names files, and the log looks them up | A pin and every later comparison would walk the window's files, on the log's thread |
| The submission names files with what they add to the sums | Chosen |

**How.** A `ListedFile` has the part's totals and digest, which a pin subtracts. If the file has been withdrawn or written off meanwhile, the window's removals
say so: they now have the digest too. A segment of which nothing is read is still named whole, so a cut-off segment costs what it did. A job keeps about 80 bytes
for each file for ever, so it names 4,000 at most.

**Also needed.** The lookout kept one unreadable object for each cell, since that left out the rest. It now keeps all their IDs, and checks one for each set of
keepers that lack them.

**Checks.** `one_unreadable_file_takes_no_other_of_its_segment_with_it` left out the segment before. The storm oracle excused every file of a segment that had lost
one, and now excuses only the lost one. The naive model runs jobs without a file.

**Limit.** `set_aside_rows` still counts the rows of a file that is left out.
