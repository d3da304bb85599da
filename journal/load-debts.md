# What a load vouches for

## The problem

Version 2 inferred two things from a load's rows. It linked windows up to a day apart, so that the empty ones between were final. And it took a later file for the replacement of a withdrawn one by its name or its size.
Each inference had been refined several times ([Stated spans](stated-spans.md)), and an independent tester (a model) then broke them in six more ways:

| Script | What was final |
|---|---|
| withdrawn-load-beside-collector-is-final | 1 of 21 rows, since a table with a collector ignored the debt |
| packed-copy-pays-for-withdrawn-file | 10 of 20 rows, since a gzipped copy of another file was as large |
| repeated-load-revives-withdrawn-files-word | Empty windows, on the word of a file that was in doubt |
| old-declare-lost-pays-for-later-withdrawal | An empty window, on a word from before its file came |
| overlapping-collector-hides-missing-load | A missing hour, once the collector was excused |
| mended-namesake-leaves-empty-windows-void | Nothing: a mended file passed for late rows |

`submit` and `export` also took a window that awaited a replacement.

## Options

| Option | Outcome |
|---|---|
| Mend each guess | Not tried again. The last script was itself bred by the last such fix |
| Keep the debt with each window, as version 2 did | It went with the window's expiry, and empty windows have no record to hold it. Searches had to stop after 64 windows |
| **Sets of times for the table, and one debt for each withdrawn file** | Chosen. `input/src/coverage.rs` and `debts.rs` only add and subtract ranges |

A debt is a shortfall of the load's source, so every reader of `wholeness` refuses it, and names the command that pays it. The cost is one `--from --to` for sparse readings, and one `--replaces` for each mended file.

Finalizing writes down what version 2 vouched for as stated. Every test of version 2's guesses (`older_loads.rs`) also checks that the same windows are whole afterwards. That found two faults in the first conversion.

## Wrong guesses

- That a debt need cover only the file's own windows. A time that was stated with a truncated file would then stay final and empty. So it also takes the stated, empty windows beside them, but none after the first receipt.
- That any repeated load may name a file that is not owed, since a retry finds its debt paid. A misspelt name then passed in silence. The last 1,024 paid debts are kept in its place.
- That `declare-lost --source` may give up all that a source owes. For a collector that had also loaded, the word that excuses its first windows gave up a withdrawn load. Such a debt now needs `--file`.
- That a stated time always pays. A job that loads a folder with `--from --to` would pay with the withdrawn file itself. No load pays while that is back and in doubt.

## Tests

`input/tests/rules/loads.rs`, `tests/loads/files_check.py`, and the twin in `naive/src/loads.rs`.
