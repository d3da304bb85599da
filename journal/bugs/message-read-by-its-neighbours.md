# An MQTT message's numbers were judged with other messages

**Found by.** An independent tester (a model).

**How it showed.** In a backlog, every row with `230.000` volts was set aside, since another gateway sent `230`. And `1.234` was stored as a fraction, in a message whose `0,5` showed decimal commas.

**Cause.** Messages share a write, whose rows were judged as one file's. What a message of CSV showed by itself was dropped.

**Fix.** A message of CSV is judged alone, and read by the mark that it shows. So is a row that has a fraction of its own. For other rows, only whole numbers that came as text raise the doubt.

**Test.** `a_message_with_three_places_everywhere_is_read_whatever_comes_with_it` and `a_message_that_shows_decimal_commas_is_read_by_them` in `crates/table/tests/writes.rs`.

**Cost.** A JSON row with the text `"230.000"`, and no fraction, still depends on the rows that come with it.

**Scripts.** `mqtt-neighbour-costs-good-rows` and `meter-name-settles-thousands`.
