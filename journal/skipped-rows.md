# No skipped row leaves a result final unasked

A window was final after 200 of a write's 201 lines got a 422. One row in a hundred could lack a time. A write with no good line was counted only with the next rows, if any came.
And a refusal advised a footer that then skipped every row of the file.

## Streams

| Judge the refused rows | What breaks |
|---|---|
| By the file that the box cuts, as a flaw | The last file before a close has one second of rows, so one bad line is over any small tolerance. A write with no good row has no file |
| By write | The same, for a sender of small batches |
| By window, over all sources | One source of a thousand could lose nearly all its rows |
| **By window and source, in the log** | Chosen. Only windows with refusals store anything |

A word can reach the log twice, and a crash regroups the writes in it. Sums would count twice, and a list of writes has no bound. So each count has a name and only rises, and the log keeps the greatest.

A refused row mostly has a good time, but the readers drop it whole. Charging every window of its write would hold back the wrong ones, and miss a late row's own.
So a write with refusals is read once more, by a table that minds only the time. The difference gives each window's rows, in every format.

The rows that a source did store are counted from the files at hand. Sealed ones are not fetched, or one bad late line could stop a stream behind a dark segment. That can only add a doubt.

A test that kills the box caught a wrong guess of mine: in 6 of 8 tries, the restart joined a page that was already listed with the next one. That made a new file, so its rows were counted twice,
and 2 refused rows of 122 passed for under 1%. Such a page now goes alone, and the log knows it. Rows that a sender repeats in other batches still count each time, and so do those of a backlog
whose box dies while it lists several pages.

A request that gets a 400 makes no source, which ended two files of counts that waited for later rows. [Its lines count](bugs/refused-write-counts-nowhere.md) against a source that exists.

## Footers

A footer took any line that began with its words, unless the name was longer. Now it takes none that reads as a whole row. A total with a time of its own is such a line, and needs `comment = 'Total,'`.
Advice is given only if it would skip no row of the block.

## Misspelt fields

With a version column, a correction that spells one of two readings wrongly emptied the other. Likeness of names would be one more guess. So any unknown name beside a missing reading is refused, until `ignored_columns` has it.

Tests: `input/tests/rules/streams.rs`, `stream/src/skips.rs`, `table/tests/lost_rows.rs`, `table/tests/writes.rs`, and `Lines` in `tests/streams/ways_in_check.py`.
