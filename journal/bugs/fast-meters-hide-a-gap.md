# Two fast meters hid a gap in a backlog

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 12,262 of 18,180 rows.

**Cause.** Only the rows of one meter alone were distrusted, and only if it was absent when the write began.

**Fix.** A source has passed what a tenth of its meters have, and a meter that is out of step with the others covers nothing. See [the watermark](../stream-watermark.md).

**Test.** `wrong_clocks_neither_hide_an_outage_nor_make_one` in `crates/stream/src/front/tests.rs`.

**Cost.** See there.
