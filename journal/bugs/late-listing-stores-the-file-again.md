# A listing that was answered late had its file stored again

**Found by.** An independent tester (a model), on 100 boxes that shared three cores.

**How it showed.** 1,000 files were stored 3,460 times, and there was no result 385 s after the last. The log had 99% of the rows by then.

**Cause.** A listing gave up after 10 s, though the log mostly took it. The box then forgot its objects, and parsed and broadcast the file again. Each broadcast is work for
every box of the cell, whose processors also run the log. Pushes, streams and loads did the same.

**Fix.** A box keeps each stored pass of a file until the log has answered on it, and whoever brings the same bytes again gets that. Each try waits twice as long.
[The design](../unlisted-files.md) has the other options.

**Test.** `crates/node/tests/node/late_listings.rs`, and `rows_whose_listing_is_answered_late_are_stored_once` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** Up to 8 MiB on a box, and one question to the keepers at each further try. A push that is sent again may wait up to 80 s for its answer. If an operator has withdrawn
a file of its window meanwhile, it gets one more 503.

**Tried.** At first a pass was known by the reading that the log had asked for too. A load asks for that before it reads, so its second try was told to read the file as the
first had, and stored it again. So did a spooled file with a stray row.

The first version also kept the pass of a push that was refused for a row over a day ahead, so the file stayed refused when that row no longer was. An independent tester (a model) found that.
A pass with too many stray rows is now used again only while the same windows are plausible.
