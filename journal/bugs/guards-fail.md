# A guard did not hold once the optimizer had moved its test

**Found by.** An independent tester (a model).

**How it showed.** `meter IN (SELECT ...) AND kw // n > 3` failed with a division by zero in a row that the `IN` turns away. So did five other forms.

**Cause.** Guards were set only after the optimizer had moved or factored out what they guard. DataFusion's physical optimizer moved filters once
more.

**Fix.** `sql/layers.rs` ties a test to its guards first. A test that can fail moves only where all its guards go too, and physical filters stay where
they are.

**Test.** `a_guard_holds_wherever_the_optimizer_would_move_what_it_guards`.

**Cost.** A test that can fail may run after a join instead of before it.

**Tried.** Never moving such a test into a join's side: an error in a row that joins nothing then no longer failed the job, as the manual says it
does.
