# Reading files

## The problem

A window's last files arrive as it closes, so parsing them is on the job's clock, and the reference run parses
everything. The main job may spend about 500 ns a row in all. The target for parsing was 80 ns. The reader must also
never round or guess, and must name the line and column of what it refuses.

## Which parser

One core of a shared AMD EPYC virtual machine, best of 15 runs, nanoseconds a row. Commit 0b0e982 has the comparison
(`RIVALS=1`, `examples/speed.rs`).

| | Main job, 58 bytes | The same with doubles | TeraSort, 102 bytes |
|---|---|---|---|
| arrow-csv | 187 | 188 | 103 |
| the csv crate, finding cells only | 70 | 67 | 83 |
| ours, finding and converting | **77** | **113** | **63** |
| writing: arrow-csv | 351 | 371 | 76 |
| writing: ours | **82** | 224, later **150** | **20** |

The csv crate uses nearly the whole target before any value is converted. Ours marks delimiters, quotes and line ends
64 bytes at a time, in safe code that the compiler vectorises, and keeps only each cell's bounds. It then converts one
column at a time over a block of 256 KiB. Line numbers cost one vector count a block, and are worked out exactly only
for an error. Quoted and bare cells share the one scanner, which a property test checks against the csv crate's writer.
The price is that each quote is an event: with every cell quoted, a row takes 158 ns.

Text is handed on as plain strings. A dictionary was not built: the codec must hash each value once either way, so it
would save only the copy, and both text columns together are about a ninth of the reader's samples.

## What did not help

The guess was that short decimals lose their time to mispredicted lengths and signs. Commit ace765d reads up to eight
digits as one word, without such branches. In three runs it took 72.3 to 74.7 ns a row, against 70.5 to 71.4 just before
it, and 74.8 to 75.4 with the plain loop put back (that commit made other changes too). A gain within the noise did not
earn 40 lines of bit tricks, so commit 1e3235e removed it.

## Inputs that it was not tuned on

| Input | First | Cause | Now |
|---|---|---|---|
| Day-first local times, semicolons, decimal commas | 399 | a pattern and a zone applied to every row | 90, with the last 64 results remembered |
| Writing three doubles a row | 224 | 210 once common values skipped the exponent check; the rest was ryu | 150, with zmij |
| UCI household file: patterned dates, every time distinct | 375 | | 296 |
| Parquet doubles read as decimals | 263 | they go through text, so that both formats refuse the same values | unchanged |

## Where a file is ambiguous

**A last line with no end.** It is legal, and it is also what a cut leaves: `240.1` becomes `24`. Refusing it always
would turn away hand-edited files, and accepting it always gives wrong voltages. The reader compares the last cell with
those above it, and `require_line_end` makes the rule strict. The first version compared within one block. A file cut at
a multiple of the block size would have left its last line alone in a block, with nothing above it. The reader now holds
4 KiB back until it knows that more follows.

**Decimal commas.** An option alone would force one convention on all the boxes that feed a table. Deciding cell by cell
would read `1,234` either way. So the first block that proves a mark settles it for the file, and a file that proves
nothing is refused.

**Total rows.** Of 73 re-saved forms of a small lookup table, one was misread without a word: a spreadsheet's `Total`
row became a meter. It is refused rather than skipped, because a channel may really have that name.

**A row of units.** Of 219 re-saved forms of four tables, none was misread, but a row of units under the header was refused
for its first bad cell, which does not say why. The message now suggests the cause. The row is not skipped, because it could be
a damaged reading.

**The repeated hour.** Row order could tell its two passes apart, but only in a file sorted by time, and the main job's
rows arrive late and out of order. So the reader does not try.

## Real files

Three public files are read as published, and give figures that were worked out without this reader.

| File | Options | Check |
|---|---|---|
| UCI household power, first nine days | `null = '?', date_format = '%d/%m/%Y'` | 12,257 rows; 12,255 values sum to 22331.868 |
| REFIT house 1, first 10,000 rows | none | `Aggregate` sums to 4453958 and peaks at 10152 |
| OpenSTEF grid load, 2,881 rows | none | 2,879 loads, each written back with the file's own digits |

The third failed at first: its first column is called `index`, which sqlparser's generic dialect takes for a MySQL
index. Definitions are now parsed in the PostgreSQL dialect.

## Parquet output

Its bytes must not depend on how the rows were batched, but the encoder cuts pages where its input is cut. So it always
gets 1,024 rows at once, with one Arrow layout for each type. A test writes 700,000 rows in batches of 37, 1,024 and
50,001, as plain, view and dictionary strings, and compares the files.
