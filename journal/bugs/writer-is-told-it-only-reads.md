# A writer was told that it only reads

**Found by.** An independent tester (a model).

**How it showed.** `target_session_attrs=read-write` found no box, and `RESET` made a session read-only.

**Cause.** Both settings were always reported as on.

**Fix.** They follow the token and the session.

**Test.** `test_a_session_is_told_whether_it_may_write`.

**Cost.** None.
