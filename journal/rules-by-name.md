# Rules by name

**Problem.** Voters of two releases must come to the same state, so a release keeps the rules of the one before it. In 0.7.0 the code asked `has_v2()` on 122 lines, and none said
which change it meant. A third version would have doubled that, in files that already import each other in a circle.

| Option | Why not |
|---|---|
| A frozen copy of `input` and `book` for version 2, as `legacy` is for 0.5.0 | About 20,000 lines, to keep a few hundred that differ. Boxes would also need both states behind one set of reads |
| Dropping version 1, as the manual allowed once a release is finalized | A grid that 0.6.0 stored must open whole, and its log is replayed by its own rules |
| A trait with a method for each difference | Most differences are one condition in the middle of a rule, and would have become 100 methods |

**Choice.** `input/src/rules.rs` names each rule and the version that brought it, and code asks `rules.has(Rule::LoadDebts)`. Guesses that only older versions run lie in `input/src/older`.
The names for version 2 are coarse: its 122 lines were grouped by subject into ten rules, and none of them went away.

**What keeps it exact.** `logs-0.7.0.bin` has 55,000 entries with a digest of 0.7.0's verdict and snapshot after each, and replays in 8 s. They were recorded inside `State::apply` and `Input::apply` while
that release ran its tests and naive histories. Recording every test was a wrong guess: the largest states made it quadratic, so the tests of `book` were cut short, and states of over 40 kB left out.
