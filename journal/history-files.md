# History in a spool

## The problem

One export of 359 MB, a year of readings sorted by meter, took 1,032 MiB and 431 s, and held a live file back for all that time.

The reader keeps 1,000 windows open. A year has 35,040, and each meter's rows run through them all, so nearly every row became a
chunk of its own, kept until the file's end. And a file kept the one turn to parse until its last window was stored.

## Options

We built only the last.

| Option | Why not |
|---|---|
| Pool the rows of all windows, and sort each 32 MiB by window | Fewer chunks, but their number still grows with the file |
| Sort by window in scratch space | Writes the file to flash again, and the reader has no scratch space |
| Choose a lane by the file's size | A compressed year can be smaller than a plain minute |
| Leave the live lane when the rows show history, and read the file once for each 900 windows | |

A year takes 39 passes. Each parses the whole file, but stores and lists only its own windows, so the memory for rows does not
depend on the file's length or order.

## Result

A like file of 348 MiB (190 meters, 35,000 windows), on three boxes of two threads, on a machine with a load average of over 150.
A file of one row arrived every 5 s, and was acknowledged in a median of 0.04 s and at worst 0.82 s. The box peaked at 139 MiB.
The run was stopped after 330 s, before the file was done, so we do not know whether the whole is quicker or slower than before.

## Backlogs

The folder was scanned at every arrival, and the list of waiting files was walked whenever one was taken. Files now wait in a
queue for each lane, and a scan is followed by a rest of 50 µs for each file that it found. This was not measured.
