# A value had another text in a list than alone

**Found by.** Reading.

**How it showed.** `array_to_string([ts], '|')` gave `2026-03-28T00:00:00`, and `ts::VARCHAR` has a space. In the text of a list, a NULL was nothing
and `a,b` had no quotes. An interval was `1 days 2 hours`, and `try_cast('01:30:00' AS INTERVAL)` was NULL.

**Cause.** Only plain casts of floats and times went through our spelling. The rest was Arrow's.

**Fix.** One function spells every value, part by part, for casts and for `array_to_string`. The text of an interval can be read back.

**Test.** The cases "a value has one text, alone or in a list or a row", "text in a list has quotes where it needs them", "an interval as text" and
"an interval from text" in `tests/sql`. Before the fix, two gave other text and two were refused.

**Cost.** Nothing measurable.

**Tried.** The output file keeps its spelling of intervals and lists, which programs read.
