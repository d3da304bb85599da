# Primary keys

## The problem

Release 0.5.0 told copies by their files: equal bytes, names, row counts, and hashes of rows. Each rule missed some copy, such as a file that was
compressed, joined, mended, or sent through another box. One final result had 40,001 rows for 20,001. Only the rows can say which are the same.

## Where to drop the copies

| Option | Why not, or why |
|---|---|
| At ingest | A copy may come through another segment, a day later. Each file would need a lookup in all rows of its window |
| A view in the SQL text, before DataFusion's optimizer | Every pass and rule would meet a window function where the user wrote a table. Not built |
| **A step above each scan, after the optimizer** | The rules see a plain table. Only tests of key columns that cannot fail are copied below the step |

The step is `row_number() = 1`, which the first-row operator runs. So the cutter can coarsen its key, rounds keep its rows, and other queries can borrow them, with no new code.
Where DataFusion runs the rest of a reduce, the operator runs first and spools its rows.

## Counting conflicts

The operator thins a large partition frame by frame. A count of "a row lost to one of its version" depends on the frames: two rows of version 1 meet
before version 2 comes, or do not. So rivals of the leading row are kept until the last frame, and then counted once each. The count travels with a
task's or a slot's result, so a slot that is reduced again replaces it, and a checkpoint keeps it.

A test compares the count with a naive one under 16 cuts of the work, with as little as 64 KiB of working memory. It was too low in one case, until [rows were merged](merged-rows.md): if the distinct rows
of one key's minute did not fit in memory, DataFusion picked the right rows and counted nothing.

## Cost

10.2 million rows of a reading a second. CPU nanoseconds a row for map, streams and reduce, by `examples/stages`: the median and the worst of five runs in turn,
on a busy machine and a lightly optimized build.

| Query | No key | With the key |
|---|---|---|
| The main job as written, which drops copies itself | 65, 70 | 73, 81 |
| The main job without its own `row_number()` | another answer | 64, 67 |
| `sum(kw)` by feeder | 17, 18 | 61, 65 |

All three forms of the main job gave the same bytes. The second pass of the first row costs 8 ns, of the 1,300 that a row costs the grid in a window.

The sum shows the price: it no longer combines in the map, so it also shuffles every row. A large lookup table can no longer be joined in the map either.
That join could move below the step if the lookup's key were known to be unique. It has not been tried.

## A key that comes later

A pushed file of a table without a key goes whole into one window. We first let such rows stay when the table gained a key. An independent tester (a model) then corrected
four of them. The corrections went into the window of their time, and a final roll-up had 18 rows for 14. Moving the rows would mean reading and storing those files again,
so the key is refused until such windows have expired.
