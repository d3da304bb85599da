# An inner DISTINCT removed the outer one

**Found by.** An independent tester (a model).

**How it showed.** 72 rows for 12, in the reference run too.

**Cause.** DataFusion's false keys were forgotten between rules. Within a rule, a change below a node brought them back.

**Fix.** They are also forgotten at each node before a rule sees it, and in all that a rule gives back.

**Test.** Three cases named "a DISTINCT below a join ..." in `tests/sql`, and generated ones in `lookalikes.py`.

**Cost.** None.
