# One reader for every way in

A way in only cuts bytes into cells. `table` converts them, by the rules of files. `crates/table/tests/routes.rs` sends the same rows, good and bad,
through eleven routes in any batches, and compares what is stored and counted with a file's. It also feeds the parsers garbage.

| Question | Chosen | Weighed |
|---|---|---|
| How a message reaches the box | The collector cuts JSON and lines into rows that stand alone, with `table`'s parsers and no definition. A row that cannot be cut travels as an object that says why. CSV travels [whole](bugs/mqtt-csv-ignores-footer-and-header.md) | Cutting CSV too stored footers as rows. A copy of the definition for the collector could be stale, or absent while its box is down |
| A time that only other rows can settle | Read the write as a file. If that fails, read it with each row alone | Always alone would refuse a backlog that `repeated_hour` reads rightly. Taking rows out until the rest pass could leave half a night in the wrong hour |
| `COPY` | Keep the cells on the disk, and read them at the end | A reader that lives through the statement needs no disk, but cannot look ahead, which fillers in spring need |
| The line protocol | A parser of 170 lines | The library gives numbers only as floats, splits before it parses, and unescapes as version 3 does, which senders do not |
| Rows that are missing, and cannot be counted | The windows wait for an operator | Counting a message as one row would let a short result be final |
| A Parquet footer | Measure it first | A thread with a large stack bounds no memory. A child process for each file costs more than most files |
