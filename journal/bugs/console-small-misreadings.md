# Four small things that the console showed wrongly

**Found by.** An independent tester (a model).

**How it showed.** Names that differed only in white space looked alike. "Highest" put `inf` above `nan`, and took 9007199254740992 for
9007199254740993. A cancelled run read "failed". At 1,280 px the slots table cut its last column.

**Cause.** HTML folds white space. Values were compared as floats, with `nan` as infinity. A slot has one state for failed and cancelled runs. The
slot's bar had a least width of 130 px.

**Fix.** Such names are quoted, with unseen characters spelt out. Values that tie as floats are compared exactly. The console asks for a failed run's
job. The bar shrinks.

**Test.** `tests/console/results.test.js`: "names that differ in white space look different", "a cancelled run reads cancelled" and "at 1,280 px the
slots table is whole".

**Cost.** Nothing measurable.
