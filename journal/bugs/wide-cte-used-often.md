# A wide CTE that was used once for each column took minutes

**Found by.** An independent tester (a model).

**How it showed.** 96 columns of each meter's latest row, turned into rows by `UNION ALL`, gave no answer in 120 s on 30 rows.

**Cause.** Each use ended in its own select list, so each was a stage of its own, with all the columns.

**Fix.** Inputs of a union that differ only in their select lists share one stage.

**Test.** `the_columns_of_one_cte_become_rows_in_one_stage`.
It was not run without the fix. The tester's script failed before it, and holds now.

**Cost.** Nothing measurable.
