# Knowing which results hold a withdrawn file

[Comparing a result with its input](staleness.md) has since replaced these marks.

From the moment that a file is withdrawn, no result that holds it may pass for final, nor any roll-up over one.

| Option | Why not, or why |
|---|---|
| Compare row counts, as 0.4.0 did | A mended file has as many rows as the wrong one |
| Work it out at each reading, from the window's listings | The listings go when the window expires or its table is dropped, and results stay. A weekly roll-up would unpack 168 jobs and their 672 for each look |
| **Mark the jobs in the entry that withdraws the file** | One pass over the jobs since the file came reaches all roll-ups, because a job reads only results that were pinned before it. A later job inherits the mark at its pin. Reading costs one lookup |

The mark is no part of the job, so a job's bytes and its own `provisional` stay as they were committed. Only the routes that give *a window's*
result call a marked one provisional, since a reader that was written for 0.4.0 looks at nothing else.

Withdrawals from before these rules are marked by the entry that adopts them. Of an expired window only the time of its last withdrawal is
known, so all its earlier jobs are marked.
