# Four cuts that no receipt showed cleared a warning

**Found by.** Reading the code, after [the last fix](dark-segment-is-no-cut.md). Each was then shown on the real program.

**How it showed.** All sites wrote as one source, so windows were final without the far one, and `--max-missing` let a key with a meter there clear:

- if the schedule that counted had `--forecasts`;
- once the far segment's files were written off;
- in the first window after the cut, before the senders had caught up;
- if the segment's boxes were up and delivered nothing, as behind a poor uplink.

**Cause.** Only a segment that was dark just then, and still had files, counted as cut off. Under `--forecasts` no table was looked at, so that weather would not pass for readings.

**Fix.** One rule for every table, in `crates/node/src/warnings/cuts.rs`. It goes table by table, so a segment's weather says nothing of its readings. A segment that is poor or has just returned counts as one that owes, and so does any for a leader that has only just started. Written-off files still show that a segment feeds. Files that came after the job began no longer show that it has read a segment.

**Test.** Four in `crates/xorcast/tests/processes/warnings/cuts.rs`. None has a segment that the leader has found poor.

**Cost.** After a cut or the leader's start, or when a stream moves to another segment, a key that lacks more than usual is held for up to two windows. Each judgement walks up to 1,000 windows of each table.

**Two more,** found by an independent tester (a model), each with a test in the same file:

- A segment counted as just returned by time alone, so a key cleared while its sender still replayed a backlog. Now it also counts so while its newest earlier window keeps getting late files. The log does not say whose they are, so another segment's may hold a key for two windows.
- A dark segment that had only delivered weather held keys for as long as it was away. Forecasts now show a dark segment only where a count rests on their schedule. One that owes forecasts still holds keys, which is a known issue.

**Set aside.** To take every segment without files for cut off would hold keys for 1,000 windows after a stream has moved. To take a poor one for dark would hold them for as long as an uplink is thin.
