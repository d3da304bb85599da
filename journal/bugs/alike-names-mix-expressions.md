# Expressions that differed in a cast or brackets were taken for one

**Found by.** An independent tester (a model).

**How it showed.** `ORDER BY ts` sorted by `ts::DATE`, and one `unnest` gave the values of another.

**Cause.** DataFusion matches by names, which leave those out. They were marked only after planning had failed with a clash.

**Fix.** They are marked from the start. A mark has the type and not its spelling, and brackets get one only as an operand, so that a group key is still found.

**Test.** Four cases at the end of `tests/sql/names.test`, and `lookalikes.py`.

**Cost.** SQL that cannot be planned with marks is planned again without, as before.
