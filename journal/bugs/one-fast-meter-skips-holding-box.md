# One fast meter closed windows of which another box held rows

**Found by.** An independent tester (a model).

**How it showed.** Finals of a backlog had half of their rows.

**Cause.** An old row of a fast meter seemed fresh, and one fresh row moved the front.

**Fix.** A source has passed what a tenth of its meters have, and a meter that is out of step with the others covers nothing. See [the watermark](../stream-watermark.md).

**Test.** `wrong_clocks_neither_hide_an_outage_nor_make_one` in `crates/stream/src/front/tests.rs`.

**Cost.** See there.
