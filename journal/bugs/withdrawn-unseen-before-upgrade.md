# Open: a file that was withdrawn under 0.4.0 before it came counts if it turns up

**Found by.** An independent tester (a model).

**How it showed.** The final result had 1,799 of 900 rows.

**Cause.** 0.4.0 only struck such a file off, as `declare-lost` does. The entry that starts the new rules leaves it so, though the audit trail may
tell the two apart.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.
