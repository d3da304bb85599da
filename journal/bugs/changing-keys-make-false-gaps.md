# Ever new keys made false gaps

**Found by.** An independent tester (a model).

**How it showed.** 19 of 48 whole windows stayed provisional.

**Cause.** The sample filled with old keys, and rows ahead of its front never counted.

**Fix.** Keys are forgotten by the rows' own time. Rows cover their time without waiting for the front. See [the watermark](../stream-watermark.md).

**Test.** `so_do_keys_that_never_come_again` in `crates/stream/src/front/tests.rs`.

**Cost.** Such a source is final up to a tenth of a window late.
