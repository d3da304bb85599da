# A parameter without a type was a number in a text's place, or rounded behind a group

**Found by.** An independent tester (a model).

**How it showed.** `meter = $1 OR id = $1` with `007` also matched the meter `7`. `8.5` was rounded where it came through a group's key, `DISTINCT
ON`, or an item of a list.

**Cause.** All uses of a parameter got one literal, and those steps were not followed.

**Fix.** Each use is judged by itself, unless the plan needs them to be one, as in `GROUP BY kw > $1`. The steps are followed.

**Test.** `test_a_number_without_a_type_is_as_if_written_out`.
With the uses no longer judged apart, it counted 2 rows for 1. The other steps were not undone.

**Cost.** One more planning, for a statement that uses such a parameter twice.
