# Checking the promises from outside

The simulator shares its code, and so its blind spots, with the product. It has no real process, log file or scheduler.
`tools/check` was written from the manual, to drive real processes. [promises.md](../docs/promises.md) describes it.

## Making the tests bite

- **A small input is hardly XORed.** With a million rows over the 2,300 batches of 25 boxes at r = 3, a wave sent 1.52 MB
  to deliver 1.58 MB. A matrix on that would have tested plain sending. Four files a box and the resolvable design give
  about 1.8 times without faults.
- **Phases are short.** The output phase takes about 50 ms. So the leader's log is polled every millisecond, and the
  victims are frozen by signal before `cluster fault` is called. Finding the output's holders by listing 50 folders of
  packs came after the commit four times in a row. The folders' modification times are quick enough.
- **A racing job's input cannot be known beforehand,** and a checker cannot try every subset of the files in flight. Each
  output row names its file, so one reference run settles a job.

## What they found

No wrong or lost byte. Three faults cost availability:

| Symptom | Cause |
|---|---|
| With no faults, on an overloaded machine, ingest was refused in 6 of 120 clusters | A box that heard nobody for a moment took all others for down, and ingest gave up at the first refusal. It now tries for 10 s |
| With full disks on the leader and 11 other boxes, there was no leader for 30 s | The logging library reports a failed write with `eprintln!`, which panics when that fails too |
| With 24 boxes away, a job with a 5 s deadline failed after up to 46 s | Pulls for one batch took turns, and each repeated the same failing fetch of 0.55 s. Sharing the failure gave 5.2 to 6.4 s |

The first guess about the last was that reducers were benched for input that they could not get. That was so, but mending
it did not help. Nor did ending an attempt after 2 s of such failures, because the next attempt queued behind the old
pulls.
