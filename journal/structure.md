# Crates and state machines

**Chosen:** ingest, the spool and the scheduler are crates of their own. A stage's coordinator and a member's wave are state machines with no
clock or socket. [Who is late](lateness.md) is a separate entry.

## The problem

`node` had five jobs, written as `impl Node` in 19 files, so any of them could reach any field of the box. In `job`, the file that
asserts that every token counts once also guessed which tasks were late. The coordinator made its calls from inside its decisions, and a wave's
progress was five cancellation tokens and three once-cells. None of it could be tested without a cluster.

## Out of `node`

The plan was two crates. But the spool used 18 fields and methods of `Node`, and most were the parsing, storing and listing that the API's ingest uses too.

| Option | Verdict |
|---|---|
| One trait with all 18 | That is `Node` under another name |
| Move the API's error type to `model`, for all to share | Its conversion to an HTTP response would have to follow, or be wrapped in every handler |
| **A third crate, `ingest`, under both the spool and the API, with its own error** | Its `Host` trait has three methods: two clocks and the placement design. The spool needs no trait |

The own error paid for itself. The spool had told one refusal of the log from another by comparing their messages, and now matches variants.

`schedule` has what decides and runs jobs and rounds, behind a trait of two methods. Setting a schedule and reading its results stay in `node`:
they are requests of the API, and need its planner, its outputs and its views, which would have made the trait as wide as the first option.

"Near a close" was a range of seconds in the spool's puts, another in its polling, and the same arithmetic in six places. `Moment` and
`Window::is_closing` now have it. That ends the quick polling 4 s after a close, not 10 s, which matters only on a file system that tells of no arrivals.
The scheduler's `close.rs` stays apart, because its answer depends on the log: a window stops closing when it has its job.

## The stage's machine

Events go in by `handle`, and actions come out of `poll`, as in quinn-proto. The ledger, the tasks' times and the storing of held results are its three parts.

- **Health is an argument, not an event.** A copy in the machine would be a second memory of slow boxes, and a stale one. So each call gets a `Peers`.
- **Waves begin in `poll`, once all other actions are out.** An event can both find a box late and free a cell for its next wave. The link must have
  the verdict before that wave picks its members.
- **A task's end begins no wave.** Tasks end in bursts, and a wave that began after the first would have few reducers. The next tick does it.
- **Storing is a state.** It was a nested loop with a timeout of its own, during which the ends of waves went unread.

Its eleven tests run in a tenth of a second. One answers the machine's calls in random order, well or badly, and asserts that it ends with every token once.

## The wave's enum

A flat list of states was the first idea, and loses something: a member that gets `Go` and `Close` together, after a pause, would see only
`Closed`, without the lengths that it needs to decode what has queued. So `Begun` carries the lengths, and a step inside it. Cancelling the task
is no state of the wave, since the member goes on sending for the others.
