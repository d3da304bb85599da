# A box tries SQL in a child process first

A short statement can overflow the planner's stack, take gigabytes or never end. The first two abort a Rust process, and no thread
can be stopped from outside. So a box parses no statement that a child process has not survived.

| Option | Verdict |
|---|---|
| Count tokens, depth and reads | 0.4.0 did. Testers (models) passed it with `ILIKE`, `position(` and `coalesce`, and each mend of the count would leave the next |
| Plan on a thread with a large stack | Bounds neither memory nor time. Not built |
| Plan only in the child, and send the plan back | A plan has our own functions and cannot be serialised. Not built |
| A cgroup for the child | Needs rights that a local cluster lacks, and systemd stops the unit when the kernel kills a member. Not built |
| A child with `RLIMIT_DATA`, a small stack and a watch on its processor time | Chosen |

There are two lanes, each with one trial at a time. The quick one keeps its process between statements, and gives up after 200 ms or
64 MiB. The long one starts a new process for each statement, so that its verdict depends on nothing earlier. Its death by a limit is
`invalid`, so no client asks another box. Any other death is `unavailable`. The kinds of trial take turns in each lane, so a
flood of `explain` costs a job one trial of waiting.

The child does all the work that gives only data: a query's columns and bounds, `explain`, and the translation of PostgreSQL's catalog.
The leader tries a job again once it is pinned, since sizes and `now()` change a plan. A schedule is tried when it is set, and its jobs wait for no trial.

The two children's memory, 320 MiB at most, comes on top of the box's budget. They ask the kernel to take them first.
A plan that passes is then made in each box of the job, outside its budget. Six statements at once, each near the limit, took boxes with 4 threads to 476 MiB of 512.
Verdicts are not remembered: a statement that is refused costs its trial each time, in the long lane only.
