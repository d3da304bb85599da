# A new leader took over a finished stage of another plan

**Found by** an independent tester (a model). It came with milestones, after 0.6.0.

**How it showed.** A job joined readings with `results.NAME`. Those moved into a volume, the leader died, and the job committed the join's rows in place of their medians.

**Cause.** The size of a table of results is not pinned, and decides how a query is cut into stages. The new leader cut it otherwise, and took the old stage 0 for its own.

**Fix.** A milestone has all that its plan was made from, and is used only if that is the same. What workers keep goes by the whole stage's digest already.

**Test.** `no_stage_is_inherited_from_a_plan_for_tables_of_other_sizes`.

**Cost.** Such a job starts again.
