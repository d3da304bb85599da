# The same bytes from any cluster

## The problem

A job's output must equal the reference run's, whatever the chunking, the tasks and the faults. Two holders of a batch
must also give identical streams, or XOR cannot cancel them. SQL promises neither, and DataFusion adds some surprises of
its own. Sums are in [exact-sums.md](exact-sums.md).

## Ties

| Option | Verdict |
|---|---|
| Refuse a query whose order is not total | Nearly every `row_number` and `LIMIT` would be refused, since tables declare no keys |
| Break ties by a row's place in the input | Files and chunks have no order that survives ingest, and a row number would add to a row of 2.4 bytes |
| Break ties by all of the table's columns | Stops columns from being dropped before the shuffle |
| Break ties by the columns that the query reads | Chosen. Rows that still tie cannot be told apart in the output |

Only the last was built. Ties are broken after the optimizer has dropped unused columns, and no plan is optimized again.
DataFusion's rule that pushes `LIMIT` down is left out, because it moves a limit to where rows have no order.

`last_value` over a `RANGE` frame needs both peers and an order among them. A `row_number` with the total order is put
below it, so that its rows arrive sorted. Our own window operators then gave a wrong answer in the corpus, because they
do not keep the order that a window below them left. Such plans now stay on DataFusion.

## Zero and NaN

Arrow compares floats by their bits, and x86 and ARM give NaNs different signs. Normalising only keys would have meant
finding every comparison: groups, joins, sorts, `IN`, `min`, `DISTINCT`. Instead no second zero or NaN exists. Floats are
normalised when a file is read and after every expression that makes one. The price is that `-0.0` prints as `0.0`.

Transcendental functions come from the `libm` crate, since the system's library is not promised to give the same last
digit on different processors. That is a precaution: all tests so far ran on x86.

## What the tests found

The corpus runs each query under random batches, tasks, memory and claimed sizes, against DuckDB's output, and compares
the streams of two holders. Most faults that it found were wrong answers that would have been the same on every cluster,
so comparing the cluster with the reference run would have missed them all.

| DataFusion 56.1 | What we do |
|---|---|
| A float that meets a decimal in a comparison or `coalesce` becomes `DECIMAL(30, 15)`, and a NaN fails the query. Decimal literals make this common | The decimal becomes a float |
| `EXCEPT ALL` and `INTERSECT ALL` ignore how many times a row occurs: 27 rows for 7 | Number the duplicates on both sides |
| `FULL JOIN ... USING` gives NULL for the key of rows that only the right side has | Refused, with the cure |
| `SELECT *` over `LEFT JOIN ... USING` keeps the key of the table whose name sorts first | Expand the star ourselves |
| A date plus 36 hours is a date | It is a timestamp |
| `^` is exclusive or | Refused |

Random queries found no difference between stages and one task in 5,000 seeds, once three things were fixed:

- Columns of subqueries with no alias were refused as ambiguous. Each now gets a name.
- An inner `ORDER BY` survived or not as the optimizer could or could not remove a filter above it. It now passes filters.
- In one seed of 6,000, DataFusion pushed a sort down through a join and lost it, and then refused its own plan. A last
  rule puts back any order that an operator lacks.

One more came from reading DataFusion's `AND`. It skips its right side only when few rows of a batch pass the left, so
`n <> 0 AND 9 // n > 1` could fail or not as the rows were dealt. A right side with checked arithmetic or a cast now
becomes a `CASE`. That list of what can fail left out `to_timestamp`, `abs`, `chr`, a pattern from a column and more, for
which the dealing of rows still decided whether the job failed. The list now names what *cannot* fail, so a function that
nobody thought of is guarded. A three-valued guard must write one side twice, which doubles with each level of nesting if
it is always the right side. It repeats the shorter one.

A hash join does not read one side if the other is empty. A division by zero in a row that joined nothing therefore
failed the job only if its task had rows of the other side: one of the stand-in clusters gave an answer where others failed. When a join has given no
rows, its sides are now run again for their errors alone, if they have an expression that can fail.

The run on real processes found what the stand-in cluster could not. A table that the optimizer dropped, as under
`LIMIT 0`, was not pinned, so the boxes could not plan the query. A plan now lists every table that it names.

## A wrong guess

sqlparser's DuckDB dialect looked like the natural choice. It reads `bool_and(rev = 0)` as a named argument, and cannot
parse `IGNORE NULLS` inside a call. The generic dialect takes both, at the price of a different precedence for `||`.
