# One token could replace or commit another's upload

**Found by.** An independent tester (a model).

**How it showed.** Rows went into the wrong table, under the wrong source.

**Cause.** Uploads and staged files went by their key alone.

**Fix.** They go by the token's name too.

**Test.** `test_each_token_has_keys_of_its_own`.

**Cost.** None.
