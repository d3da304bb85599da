# One slow meter hid an outage

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 2,025 of 6,030 rows.

**Cause.** Every row behind the front covered its time.

**Fix.** A source has passed what a tenth of its meters have, and a meter that is out of step with the others covers nothing. See [the watermark](../stream-watermark.md).

**Test.** `wrong_clocks_neither_hide_an_outage_nor_make_one` in `crates/stream/src/front/tests.rs`.

**Cost.** See there.
