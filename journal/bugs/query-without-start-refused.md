# A query without a start was refused whenever a feeding box was down

**Found by.** Reading.

**How it showed.** `sql --to W` over windows for which every source had vouched was refused, for a window from before the table's first receipt. 0.4.0
had answered it.

**Cause.** The fix of `named-window-before-first-receipt` made each box that is down owe that time, and a range without a start always takes it in.

**Fix.** If such a range reaches past that time, the box must have vouched for the later windows. The query is then answered, marked provisional, with
a notice that names the box. A query that asks for that time by a start, or for nothing else, is still refused.

**Test.** `a_query_without_a_start_is_provisional_while_a_box_that_has_vouched_is_down` in `crates/xorcast/tests/processes/spool/sources.rs`. Before
the fix it was never answered.

**Cost.** The mark is in the answer's header and notices, and not in the job's record.

**Tried.** A final answer was weighed. The box's spool may have gained a file of that time, and no receipt says otherwise.
