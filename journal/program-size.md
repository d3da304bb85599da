# The program's size

The stripped program had 262 MB, and crosses thin links at every upgrade. The aim is 100 MB, and 70 CPU-minutes for a build.

`nm` showed why. 41 MB were of `sqlparser`, mostly derived `Clone`, `Hash`, `PartialEq` and drops of its tree. Each unit of compilation that uses one has a copy: 94 of the drop of `Statement`, and 68 of its comparison.

| Build | Stripped | With `zstd -3` | CPU-minutes | CPU for a window |
|---|---|---|---|---|
| Cargo's defaults | 262 MB | 79 MB | 119 | 143 to 144 s |
| One unit for each library and four for our crates. Planning libraries and eight of our crates are optimised for size | 172 MB | 56 MB | 68 | 146 to 154 s |
| **The same, but only `backup`, `legacy` and `postgres` of ours** | 190 MB | 63 MB | not measured | not measured |

The first two were built once each on 32 idle cores, in 382 and 363 s. The window is `bench --preset fleet --segments 2 --rows 1.3e7 --faults 0 --file-gap 1.5 --last-gap 5`, three times each in turn. Its result took the same time with both.
The last was built from a later commit, with the warnings. Fewer units and optimising for size were not measured apart.

**Wrong guess: `node`, `book`, `catalog`, `schedule` and `xorcast` are cold.** The window took 3% more processor time with them small, so they stay fast. That they were the cause is not shown.

Not tried: link-time optimisation, which would also run for each of the test programs, and `panic = "abort"`. That would drop much of 39 MB of unwinding tables, but a query's panic must not end a box.
The 100 MB are missed.

## What is left

This is 6089583b, stripped to 192.5 MB. It was only read, with `size` and `nm`, and nothing below was built.

| Part | MB | What might shrink it |
|---|---|---|
| Code | 148 | See the next table |
| Unwinding tables | 27 | They follow the code |
| Relocations | 6.6 | The linker's `-z pack-relative-relocs` leaves a few percent, but needs glibc 2.36 on the box |
| Constants and tables of functions | 11 | |

| Code, by the first crate in a function's name | MB |
|---|---|
| Ours. `model` has 10, though it is small: its generic functions and containers of its types are made again in each crate that uses them | 45 |
| DataFusion, and `stacker`, which wraps its recursion in 9,400 closures | 35 |
| Arrow and Parquet | 20 |
| `sqlparser` | 12 |
| `tokio` and `futures` | 9 |
| All else | 25 |

Across those, 28 MB are further copies of a function with the same name and types, 12 MB are drops and 4 MB are sorts. No other family of functions has 3 MB.
So the linker's `--icf=all` is the first thing to try, and then link-time optimisation for the package alone. Even if every copy went, with its tables and the relocations, about 150 MB would stay (calculated).
100 MB needs most crates to be optimised for size, or less of DataFusion.

What crosses a link is the package, though. With `xz -6`, which is `dpkg-deb`'s default, the program has 43.7 MB: six minutes of 1 Mbit/s for each box that fetches it.
A `zstd -9 --patch-from` against the program of 11 commits before had 38.5 MB, so a plain patch gains little.
