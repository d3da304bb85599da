# A second header passed for a row

**Found by.** An independent tester (a model), with a joined list of meters and with a weather file of two blocks.

**How it showed.** Below `meter_id,phase,circuit`, a list's phases were read as feeders. The weather file was refused with the advice to declare `null = 'time'`, and with that its daily maxima counted as hours.

**Cause.** A later line was a header only if it had most of the names, and one of two is not most. A table with a typed column was searched only if it allowed bad rows.

**Fix.** A line with a column's own name in that column is a header, unless the name is one letter or that of a number. Rows are searched for one before any value is refused, and always if a `null` marker is a column's name.

**Test.** `a_later_part_with_another_header_or_encoding_is_refused` in `crates/table/tests/lost_rows.rs`.

**Cost.** A table of texts alone refuses a row whose value is its column's name.

**Tried.** Any column's own name. That refused the value `b` in a column `b`, and took a row of units with `kW` for a header.
