# Under 2% of fast meters hid an outage

**Found by.** An independent tester (a model).

**How it showed.** 5 of 24 dead sources had a final window.

**Cause.** A sample of 256 bore 6 fast meters, and one in five has more.

**Fix.** A source has passed what a tenth of its meters have, and a meter that is out of step with the others covers nothing. See [the watermark](../stream-watermark.md).

**Test.** `wrong_clocks_neither_hide_an_outage_nor_make_one` in `crates/stream/src/front/tests.rs`.

**Cost.** See there.
