# The standing benchmark could not time a join

**Found by** an independent tester (a model).

**How it showed.** `JOIN readings` failed with "there is no table readings". Rows from the future were called a wrong answer.

**Cause.** Each window has a table of its own, whose name was put into the SQL by replacing text. The window ends now, and the reference run reads all rows.

**Fix.** A CTE gives the table its usual name. Rows outside the window are refused as bad input.

**Test.** `any_query_of_the_table_can_be_timed_but_no_row_from_the_future`, which failed at the join.

**Cost.** None: the main job has the same stages.
