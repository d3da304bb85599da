# Some subqueries and frames took time with the square of their rows

**Found by.** Reading.

**How it showed.** `(a, b) NOT IN` with many NULLs, `>= ALL` of a correlated subquery or of intervals, and a percentile over a growing frame did not
end. `DISTINCT` aggregates and `arg_min` also read their frame again for each row.

**Cause.** DataFusion pairs each row that has a NULL with all others. The extremes stood in only for a subquery without outer columns. A growing frame
used the accumulator of a group.

**Fix.** Rows are hashed once for each set of parts that two of them both have, and only the smaller side is held. Extremes stand in for any subquery.
Frames keep their values in order, or their best candidates.

**Test.** `many_rows_with_nulls_are_sought_without_pairing_them`, `a_row_is_compared_with_all_of_its_key_at_once` and
`a_frame_grows_or_shrinks_without_being_read_again`. None ended in 90 s before the fix.

**Cost.** A growing frame holds its distinct values in memory, and cannot spill them.

**Tried.** An anti join for each set of parts would have shuffled the rows four times for two columns, even with no NULL.
