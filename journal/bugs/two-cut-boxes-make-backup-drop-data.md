# Two boxes that were cut off made a backup drop readable files

**Found by.** An independent tester (a model).

**How it showed.** It failed, and with `--accept-loss` left them out.

**Cause.** It gave an object up after any two refusals.

**Fix.** A refusal counts only from a box that reaches the leader, and only for its own segment.

**Test.** Only the tester's script.

**Cost.** One more request after each refusal.
