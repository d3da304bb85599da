# A total was counted if an unknown line followed it, or its label had more words

**Found by.** An independent tester (a model).

**How it showed.** `Total` above `Stdev`, a second `Total` or a note became a row, and so did `Total kWh`. The sum doubled.

**Cause.** The last rows were known as summaries only by a list of words, and a second total passed for a channel.

**Fix.** Up to 12 last rows are set apart by a gap that they all have, and that no row above them has. One of them that begins with a total's word,
and has no time, refuses the file.

**Test.** `a_total_is_seen_whatever_summaries_follow_it` in `crates/table/tests/lost_rows.rs`. Without the fix the file was read.

**Cost.** A register is refused if only its last rows lack some value, and one of them is named `Total Gas` or the like. No option reads it: fill the
gap, or move the row up.
