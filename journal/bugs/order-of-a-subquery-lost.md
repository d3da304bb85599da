# `string_agg`, `first` and `row_number() OVER ()` ignored the order of their subquery

**Found by.** A comparison of chosen queries with DuckDB.

**How it showed.** `SELECT grp, first(id) FROM (SELECT * FROM samples ORDER BY x DESC) GROUP BY grp` gave the least ID, where DuckDB gives that of the
greatest `x`. The manual said so. `any_value` and `arg_max` also ignored an `ORDER BY` of their own.

**Cause.** The order was dropped below each group and window, and ties went by the columns alone.

**Fix.** The keys of the subquery's order are the first to break ties, and they go on through windows, `unnest` and the left of a join,
which is what a subquery in a filter becomes.

**Test.** The four cases "... takes its rows in the order of its subquery", and "any_value and arg_max keep to their own ORDER BY". Before the fix,
four gave other rows, and one was refused for its `string_agg` of one argument.

**Cost.** Such a group or window sorts by more keys.
