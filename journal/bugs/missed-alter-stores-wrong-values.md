# A box that missed an `ALTER` stored wrong values

**Found by.** An independent tester (a model).

**How it showed.** A final sum was -1,994 kW for 4.

**Cause.** A box kept a definition for ever, and the news was sent once.

**Fix.** A definition holds for 3 s after the log has confirmed it. See [news that a box has missed](../missed-news.md).

**Test.** `a_box_that_missed_an_alter_reads_later_writes_by_the_new_definition` in `crates/sim/src/streams/stories/definitions.rs`.

**Cost.** A box that is written to reads the log every 3 s. While any box is silent, `alter` and `drop` take 3 s.
