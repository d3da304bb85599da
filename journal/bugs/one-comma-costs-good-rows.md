# One bad cell with a comma cost an MQTT message its good rows

**Found by.** An independent tester (a model).

**How it showed.** `7,5` in an `INTEGER` column had the rows with `1.234` and `2.345` kW set aside too.

**Cause.** Any comma in a number showed that the message had decimal commas. That came with the fix for [messages read by their neighbours](message-read-by-its-neighbours.md).

**Fix.** A cell that a column of whole numbers refuses by either mark shows neither.

**Test.** `a_comma_among_whole_numbers_costs_a_message_only_its_row` in `crates/table/tests/writes.rs`.

**Cost.** None. Beside `7,5` in a column of fractions, `1.234` has two meanings, and is set aside and counted until the table declares `decimal_mark`.
