# A loss that a new box reported spared the windows ahead

**Found by.** An independent tester (a model).

**How it showed.** An MQTT collector moved, and its source's rows were 15 s ahead. The next window was final and short.

**Cause.** A loss reached only as far ahead as the reporting box had seen rows.

**Fix.** From cluster version 2 on, it also goes by the source's last rows through any box.

**Test.** `a_loss_reaches_as_far_ahead_as_the_sources_rows_were_through_any_box` in `crates/input/tests/rules/streams.rs`.

**Cost.** None.
