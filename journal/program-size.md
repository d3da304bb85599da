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
