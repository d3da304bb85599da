# A battery that was heard only while it exported cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** Its one reading of six was -80 kW, and then it charged. Its feeder drew 210 of 200 kW, and was cleared.

**Cause.** The mean of what was heard counted for the whole quarter, and only the peak was allowed on top.

**Fix.** `silent_kw` and `dropped_kw` also have what the feeder's load grows by, in either direction, once those means are taken out for the time that was not heard.

**Test.** `a_battery_that_is_heard_only_while_it_exports_hides_no_load` in `crates/query/tests/recipes.rs`.

**Cost.** Two more window functions over a row or two for each meter. Where all meters draw, nothing changes.
