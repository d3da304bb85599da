# A key that was named 50,000 times took a box's memory

**Found by.** An independent tester (a model).

**How it showed.** 1.5 MB of JSON did.

**Cause.** Its entries were copied for each mention.

**Fix.** Keys are a set.

**Test.** `test_a_key_that_is_named_again_counts_once`.

**Cost.** None.
