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

## A second look at the hot loop

That verdict rested on times alone, on a noisy machine. Counting instructions (callgrind, inside `Reader::next`) showed half of
them in the loops that convert numbers and times: 130 a cell. The times below are the best of 120 on a busy machine. A busy
sibling thread adds about 65% to each, and the order stays the same.

| Step | Instructions a row | ns a row | The same with trailing zeros stripped |
|---|---|---|---|
| 0.3.0 | 1,356 | 75 | 89 |
| A table look-up says which lines need a close look | 1,323 | 67 | |
| Loops that fill their vectors without checking capacity | 1,291 | 70 | 80 |
| A number with exactly its column's places is read as one word | **1,090** | **61** | 76 |

The third row is within the noise by time. The word pays now because it is tried first, on the raw cell, and so also skips the
tests for quotes, padding and NULL. The mark's place is known from the column, so nothing searches for it. Other rounds gave 66
against 56, and 67 against 59. Tables with null markers do not take the short cut, as a marker may look like a number. Quoted
cells cost the same as before: three rounds had 187, 186 and 152 before, and 178, 168 and 161 after.

A whole reference run over that one file, with the codec and start-up, went from 502 to 457 million instructions. Over 15 files
its CPU time was at best 0.66 s before and 0.57 s after, with medians (0.88 and 0.94 s) that the machine's load decided. The
scanner is now the largest part, at 350 instructions a row.

One change made Parquet slower, 41 to 56 ns, for only 28 more instructions a row. A scratch vector of 128 KiB for each batch
brought page faults with it. Without that vector it is 40 again.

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

**An empty last cell.** A portal's whole export was refused because its last remark was empty and the one above was not. One
row is weak evidence, and where the table does not read that column a cut would change no value, so there it now takes five.
`require_line_end = false` would have been the natural switch for the rest, but 0.3.0 accepts that and means the default by it.
Hence `trust_last_line`.

**Footers.** A count of lines to skip would silently drop readings from any file that lacks the footer. So the option gives the
footer's first words, and a row of data below them is refused. A footer can also fit the table, as a meter called "Exported by
the app" with no load. That is refused where it follows a blank line and the IDs above have no spaces.

**Lines that begin with `#`.** Skipping them all would lose a meter called `#7`. Without an option, only two kinds are skipped:
a line that equals a title and cannot be a row, and InfluxDB's annotations, which stand in a column that has no name.

**Null markers.** Comparing text let `-999.000` be summed as load. Comparing the converted value is not enough either: -999
does not fit `DECIMAL(2, 1)`, and -9999.9 comes back from 32 bits as -9999.900390625. So numbers are compared as doubles before
conversion, and large integers exactly.

**Float noise.** "Within a few units of a double's last place" alone would take 1000000000000.0004 for noise, though that digit
may be real. So the dropped digits must also begin with 00 or 99. Noise that a subtraction has magnified, as in 100.1 - 100, is
hundreds of units off and is still refused.

**The repeated hour.** `'earlier'` gave both passes the same times, and de-duplication then dropped an hour. One flag for the
whole file, set when the clock goes back, fails on hourly files: two rows at 02:00 are two passes or two meters. So the reader
follows each series, and takes the first instant that is later than the series' last. A series that is cut too coarsely runs out
of instants. One that is cut too finely, say by a status column, never goes back. Both are refused. What it cannot catch is a
file with one pass, declared as in order, in which every series repeats its last time or goes back just once. Under `'earlier'`
and `'later'`, a series with the same time twice is refused.

That left two holes: passes in separate files, and a column that counts rows, which makes each row a series of its own.

| Option | Verdict |
|---|---|
| Compare a file with earlier ones, in the log | Not built. The first file is wrong under `'later'` before the second shows it, and irregular stamps never collide |
| Refuse `'earlier'` and `'later'` altogether | Breaks the daily export with 96 slots, for which they are right |
| Ask the file for any row outside the hour | One late row of one meter would let all the others through |
| **Ask each series for a row on the declared side of the hour** | A file of the other pass cannot have one, and neither can a row counter, so one rule closes both |

A test cuts the night in every way, and finds no file that is taken with a wrong time. The rule also refuses small files of a source
that really has one pass, which is what `single_pass` declares. `run` and `reference` imply it for a table of one file, since no other file
can then merge with it. There an integer that occurs only once is not believed to tell two meters apart.

**Stamps that end an interval.** Moving only the window's edge would leave `date_trunc` wrong, so the start is stored. At a
clock change, meters stamp the same instant 02:00 or 03:00. Looking up the microsecond before the stamp reads the first, and the
stamp itself the second. An audit export would have been shifted twice when read back, so it now names its table in its footer.

**INT96.** Arrow's nanoseconds wrap outside 1677 to 2262, and its microseconds silently drop digits. Those columns are read twice,
in milliseconds and in wrapped nanoseconds, and the difference gives the exact rest. They are taken as UTC, as Spark and
Hive mean them. We first thought that Impala's local INT96 could not be told from those, but the footer names its writer.

**Names that begin with `_`.** Spark skips them all, but 0.3.0 read `_a.csv`, and skipping it now would lose rows silently.
Only three names are skipped. A `_temporary` or `_delta_log` folder is refused, since the files beside it may not be the table.

**What stays text.** Of 223 re-saved forms of four tables, one was misread: a title above a file with no header became a row.
It is now refused. Two more changed a `VARCHAR` ID to `540000000000000017.0` or gave it commas. CSV text is kept as it is,
since `1.0` and `1` can be different names. Parquet says that the column is a float, so there the `.0` goes.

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

## Speed by kind of file

Nanoseconds a row with 0.4.0 or earlier, on one core of a busy AMD EPYC virtual machine, best of 80 or more, from the page cache. The file is one minute
of the main job, in rows of 58 bytes. Rows without quotes are the quickest to find.

| File | Read | Write |
|---|---|---|
| CSV | 48 | 80 |
| CSV with semicolons and decimal commas | 62 | |
| CSV with `DOUBLE` in place of `DECIMAL` | 82 | 150 |
| CSV with every cell quoted | 176 | |
| CSV in zstd | 115 | |
| CSV in gzip | 145 | |
| Parquet | 40 | 112 |
| Parquet whose doubles are read as `DECIMAL` | 264 | |

    cargo run --release -p xorcast-workload --example make -- data --segments 1 --nodes-per-segment 1 --rows 2.5e6
    cargo run --release -p xorcast-table --example speed -- data/schema.sql data/input/n000/03.csv

A process that reads CSV and writes it again peaks at 12 MB, for a file of 10 MB or of 1 GB.
