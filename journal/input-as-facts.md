# Input as facts, and functions of them

## The problem

Release 0.5.0 guessed from the order of events which file was a copy, and stored each conclusion as a mark that later events had to mend. Its state had doubled in one release,
and independent testers (models) found 14 new bugs in the newest fixes. They had three shapes:

| Shape | Example |
|---|---|
| A guess went by a source's present standing | A receipt that came just before its file cancelled a `declare-lost`, and a copy made 40,001 final rows of 20,001 |
| Two pieces of code answered one question | A stopped source's file held its window back, and `table feeds` did not list it |
| A mark went by a place in the log | After a forced recovery, a result kept a withdrawn file, and another lost its finality for no reason |

A pin also unpacked every listing of its windows on the log's thread, and past 25,000 open listings each delivery repacked a whole window.

## The design

A file's facts are kept once. `FileFacts::effects` says what they mean for each window, and `TableData::edit` applies the difference between that function before and after any change.
So totals, digests and shortfalls are sums that no command maintains by hand. Wholeness reads only those sums and the sources.

A window's digest is the sum of its listings' hashes. A withdrawal subtracts, a range adds, and the order does not matter. XOR would cancel two equal files.

## Options

| Question | Option | Outcome |
|---|---|---|
| Equal files | Count them unasked while both sources feed ([before](equal-files.md)) | Left a known double, and needed heirs and departures |
| | Always ask | Taken. It was rejected before because some tables would never be final by themselves. A key, `equal_files = 'count'` and `@NAME` now give each of those a way out |
| A flawed file | Look for its mended copy by its rows ([before](mended-copies.md)) | Missed pushed copies, later ones and those with other values |
| | One `--keep-rows` holds for ever | The plainest rule, but a mended copy that follows doubles every row |
| | It lapses when the window gets a new file, from any source | Taken, for tables without a key. A late row costs a second command, in a window that already needed one |
| The unit that is compressed | A window, as before | 6,000 listings for each change |
| | A window of one segment | Not built. It is still 375 listings, and a file with late rows for 96 windows would be kept 96 times |
| | 16 files of one source and window, to which their other windows point | Taken. Totals and digests are by segment and window, and a source's blocks can move into its segment's manifest as they are |
| Which jobs hold a withdrawn file | Mark them | Failed across recoveries, where positions change |
| | Each pin lists its files | Not built. It is 6,000 digests a job |
| | A window keeps the span in which each withdrawn listing counted, and equal content overrules that | Taken |
| Files that have expired | Forget them | A straggler's withdrawal would void its window's result, or a resent file's would not |
| | Keep the newest 131,072, without their objects | Taken. It replaced separate lists for gone files, files without rows and other names. Past it, a withdrawal voids every earlier result of the window |

A window's expiry does not visit each file with late rows in it: that is every file of the day. A fact carries its position, and has lapsed if its window has expired since.

## Figures

A day of 400 boxes, 576,000 files, by the example `input_size`, which has since gone into `state_size`. Each is one run on a busy machine.

| | 0.5.0 | Now |
|---|---|---|
| Applying the day's entries, and the slowest | 193 s, 23 ms | 38 s, 4 ms |
| Log, snapshot and memory | 153, 70 and 103 MB | 137, 64 and 97 MB |
| A clone | 43 ms | 7 µs |
| Totals and digest of the day, and its wholeness | Unpacked every listing | 0.2 and 6 ms |
| The files of one packed window | 16 ms | 22 ms |

The old figure includes making the commands. A zstd context for each thread took the day from 57 s to 38, and a window's files from 42 ms to 22.

Three things cost more. The newest windows are now packed too. After 36 hours memory is 120 MB, with the expired files that are remembered, and a window's expiry takes 100 ms.
Each expired window also keeps a record for good, where runs of them shared one.

## Wrong guesses

- That a key makes every pair of equal files harmless. A file that was pushed whole before the key was added lies in another window than its spooled copy, so no job merges them. That pair stays in doubt.
- That a keep could be one flag. A file that was kept as an equal one and found flawed later passed for final. A new flaw now ends it. The naive model's author (a model) found both by reading the rules.
- That the rules would fit in 2,500 lines. Without comments, imports and attributes, the crate has 3,400, and the files that it replaced had 5,200. Under half of those are rules. The rest are types, storage and views.

## What no rule can tell

- **A folder that is made on a box that is down.** The log is the same as for a dead box without a collector, and results must be final with s boxes dead.
- **A receipt that leaves out files which never came.** The log is the same as for a collector that had only those files.
