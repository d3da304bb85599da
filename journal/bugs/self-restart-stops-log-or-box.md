# A box that started again by itself could stop the log, or not come back

**Found by.** Reading, after a lead from an independent tester (a model).

**How it showed.** A box whose program had been replaced, as in an upgrade, exited where it should have started again. One that could not save the roster
either gave up the restart for good, or went ahead without it. And a voter restarted without a look at the others, which with s of them down
[leaves the log waiting](k24-s-voters-and-a-start.md).

**Cause.** The restart was decided once, when the roster came, and ran the program by the path of its file.

**Fix.** It stays due until the roster is saved and the log can spare the box: either the box does not count as a voter yet, or three quarters of the voters
and of all boxes are up, so that the log starts again however many restart together. A program without a file is run through `/proc/self/exe`.

**Test.** `a_box_starts_again_although_its_program_has_been_replaced` and `a_voter_does_not_start_again_while_the_log_needs_it` in
`crates/xorcast/tests/processes/deployment/settings.rs`. Both fail without the fix, and the second also with only the look at the voters taken out.

**Cost.** A voter keeps its old settings while more than a quarter of the voters or boxes are down.
