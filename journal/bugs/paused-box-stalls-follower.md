# A paused box held a follower for 900 s

**Found by.** An independent tester (a model).

**How it showed.** It was asked whether it is ready only before the request.

**Cause.** Nothing watched it afterwards.

**Fix.** Queries and downloads give up a box that falls silent, as loads do.

**Test.** Only the tester's script.

**Cost.** None.
