# One fast meter with three phases hid an outage

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 660 of 1,800 rows.

**Cause.** Its three keys were over 2% of 60.

**Fix.** A source has passed what a tenth of its meters have, and a meter that is out of step with the others covers nothing. See [the watermark](../stream-watermark.md).

**Test.** `wrong_clocks_neither_hide_an_outage_nor_make_one` in `crates/stream/src/front/tests.rs`.

**Cost.** See there.
