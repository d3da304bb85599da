# The link's thread waited for the allocator

## The problem

`.ci/overload` holds 24 boxes to one core, and had 1 to 7 terms. Each election followed a silence of the leader's link, although that thread has a niceness of -10.
[Two guesses](moving-the-lead.md#wrong-guesses) blamed the link's own lock, and more patience did not help.

So we looked. A sampler read `/proc/PID/task/TID/{schedstat,syscall}` of every link's thread each 20 ms, and mapped the futex's address. These are the last 24 stalls over 150 ms of each of three runs. They lasted up to 3 s.

| It waited for | Stalls |
|---|---|
| The lock of one of glibc's arenas | 68 |
| Another lock on the heap | 2 |
| The kernel's lock of the address space, in `mprotect` | 2 |

Heavy work has a niceness of 10 or 19, and allocates all the time. When it loses the core inside `malloc`, it waits seconds for its next turn, and the link waits with it.

## Options

| Option | Outcome |
|---|---|
| An arena for each thread | Not built. It costs [memory](allocator.md), and the link frees what others allocated |
| Another allocator for the link's thread alone | Not built. It needs unsafe code and a second heap to trim, and leaves the other locks |
| Locks that pass priority on | Linux does that only for real-time threads |
| No niceness for heavy work | Not built. Load would then delay the log |
| **A watcher lends the link's priority to the box's other threads while the link is blocked** | Chosen. It covers every lock, and has no unsafe code |

The watcher looks each 20 ms, and only while the box leads or does heavy work. A loan lasts 2 ms as a rule. Calls and replies also reach the link through a queue now, and not under its lock.
That can explain at most the 2 stalls above, and was not measured alone.

| On a machine whose load was 40 to 270 | Runs | Terms | Longest stall of any link |
|---|---|---|---|
| Before | 4 | 3, 1, 7, 1 | 2.98 s |
| Loans to the threads of heavy work | 3 | 1 in each | 0.29 s |

A box that may not lower its niceness (`LimitNICE`) has neither the priority nor the loans.

The loans to all threads came after those runs, for the stalls that were left. They have not been measured.
