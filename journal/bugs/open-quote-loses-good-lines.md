# An open quote took the next lines with it

**Found by.** An independent tester (a model).

**How it showed.** 20 good lines were dropped, and one row was counted as set aside.

**Cause.** The library split lines by quotes before it parsed them.

**Fix.** One pass parses and splits. A broken line ends at its first line break, and so does one whose string would take in other lines.

**Test.** `crates/table/tests/writes.rs`: `a_quote_or_a_comment_takes_no_other_line_with_it`.

**Cost.** A string cannot hold a line that is line protocol itself.
