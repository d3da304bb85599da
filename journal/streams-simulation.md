# What the streams simulation covers

Seeds from 2,000 on were meant to have wrong clocks, drains, `ALTER` and damaged pages. A review found each weaker than its name. Those seeds stay as they are, since tests name some. Seeds from 500,000 to 999,999 have the real thing.

| | From 2,000 | From 500,000 |
|---|---|---|
| Fast clocks | Up to three, by 45 s to an hour | The same |
| Slow clocks | Two, never by more than the lateness | Three more, by 8 s to an hour. A first final result may lack their rows, and the last may not |
| Interval meters | Of 10 and 20 s | The same |
| `ALTER` | It changes no value, so a stale definition cannot show | It changes every value. A row that is first sent after it, with `ack=grid`, must be read by it |
| Drain | A hand-over, after which the box runs on | The box is then off for good. Its rows must count, and no window may wait for it |
| Damaged pages | Rare: most victims have none | Aimed at boxes that have one |

The oracle demands a final result of every window, unless its source has a gap there, or it began before a lost disk was reported, plus the fastest meter's lead. Those must be final after `declare-lost`.

It does not take a drained box off the roster: `deployment/streams.rs` does so with processes. Values after an `ALTER` with `ack=box` are checked only by a story. A lost disk excuses the windows of up to 70 s after its box is back, which is how long a report may take.
