# A cast of times or floats to `VARCHAR[][]` was refused

**Found by.** Reading.

**How it showed.** Release 0.4.0 ran it, with Arrow's spelling.

**Cause.** Our spelling reached only the items of a flat list.

**Fix.** It follows lists and rows to any depth.

**Test.** The cases "a value has its own text however deep it lies in a list" and "a row's parts are cast each by itself" in `tests/sql`. The program
without the fix refused them.

**Cost.** Nothing measurable.
