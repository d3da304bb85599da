# Merging the rows of a key

## The problem

Of the rows with one key and version, 0.7.0 kept the greatest. Two writes of line protocol with one field each lost a field, and a correction without a higher version could lose to the
row that it corrected. Both left a final result. `conflicting_rows` counted both alike, so it could not decide anything: rows that only complement each other are no fault.
It was also too low when a key's rows outgrew the memory, and live results and `reference` had no count at all.

## The rule

Among a key's rows of the highest version, each column takes its one value that is not NULL. A distinct row with another value is a conflicting row.

| Question | Options, weighed by argument | Chosen |
|---|---|---|
| Fill from lower versions? | It would let a correction name one field. But then no correction could empty a value, and the answer would depend on which old files have expired or were withdrawn | Never |
| Which value counts in a conflict? | The greatest of each column makes a row that nobody sent, such as one row's kW with another's kvar. The greatest row, with its NULLs filled from the next ones, gives 0.7.0's bytes wherever rows are whole | The greatest row |
| Who merges? | As `max() OVER` in DataFusion, every column would be copied, and the count would need a second query. The first-row operator already keeps the distinct rivals of each key until its last frame | The operator |

So a frame without rivals costs what it did. A column is copied only if one of its NULLs is filled.

## One implementation

The step used to be `row_number() = 1`, which DataFusion could run too, silently and without a count. It now is a window function that DataFusion refuses to run.
That showed two ways by which the step had reached it:

| Way | Now |
|---|---|
| The distinct rows of one key's minute did not fit in memory | DataFusion only sorts them, and a pass that holds two rows merges and counts with the operator's code |
| A test of the key had a constant of over 8 KiB, which the operators do not take | That test stays above the step |

A text that is constant in each run is held once for the run, and cannot be changed for one row. Such a column is spread over its rows if some runs have NULL there and others do not.

Tests: `query/tests/query/keys.rs` compares bytes and counts with a naive merge under many cuts of the work, and `processes/merged_rows.rs` has `reference` and live results.
