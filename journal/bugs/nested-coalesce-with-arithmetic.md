# `coalesce` nested with arithmetic was never planned

**Found by.** Reading.

**How it showed.** `coalesce(coalesce(...) + 1, id * 2)` took over a second at 12 levels, and over five at 24.

**Cause.** DataFusion writes each argument but the last twice. Our own function could stand in only if no later argument could fail, as it was given
all of them worked out.

**Fix.** Arguments that can fail move into the function, which works each out only for the rows that are still NULL.

**Test.** `sql_near_the_limits_runs`, which did not end in 90 s before the fix.

**Cost.** Nothing measurable.

**Tried.** Judging an argument's length before DataFusion had doubled its parts: nine levels of short ones then ran for 11 s.
A nested `CASE` doubled for [another reason](nested-case-never-planned.md).
