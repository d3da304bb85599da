# Keeping a query within a box's memory

**Decision.** Count allocations for each thread, bound batches in bytes after every operator, and stop a call only when it is far
past its share and the box is at its limit. The second condition keeps a query that a box has room for from failing, and the
first keeps the forecast from being blamed for an analyst's query beside it.

| Option | Outcome |
|---|---|
| DataFusion's memory pool alone, also for maps | It sees neither functions' results nor windows' buffers, which took the most |
| Judge by the process's resident size | It cannot say whose memory that is |
| Fail the allocation itself | Rust aborts the process, and an allocator may not unwind |
| Exit, and fail the job after the restart | Every box runs the job, so all would exit at once |
| Run maps and reduces in child processes | It bounds everything, but streams and caches would have to cross a process. Not tried |
| Slices sized by time | Boxes that map the same rows must give the same bytes, so slices go by bytes allocated, in powers of two |

One allocation can be too large by itself, as when a join copies a long value to every row of a batch. So a run whose join meets a row of
over 8 KiB before it has given any begins again, with batches of fewer rows.

**What it does not bound.** One call of a function that is not measured, such as `regexp_replace` with a long replacement. A long value that first appears after the run has given rows, and that then matches thousands of rows.
