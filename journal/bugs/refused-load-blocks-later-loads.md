# A refused load had every box refuse later ones

**Found by.** An independent tester (a model).

**How it showed.** For an hour.

**Cause.** Its files stayed staged.

**Fix.** A refusal frees them. And since a client may give up without a word, a full box drops the oldest files of the token that holds most.

**Test.** `test_files_that_were_given_up_make_room`.

**Cost.** None.
