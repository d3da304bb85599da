# A collector that was installed on a box that was down was not missed

**Found by.** An independent tester (a model).

**How it showed.** A final result had 10 of 20 rows until the box came back.

**Cause.** The box had said that it had no folder, and nothing else could tell the log.

**Fix.** `table start-feeding` does, and is the first step of installing a collector. A folder that is only made on a box that is down stays unknown
until the box is up: no other box can see it.

**Test.** `crates/catalog/tests/state/sources.rs`: `a_source_that_an_operator_has_announced_is_owed_though_its_box_once_had_no_folder`.
What is left is `a_folder_that_is_made_while_its_box_is_down_is_not_owed`, beside it.

**Cost.** One more step.

**Tried.** Counting on every box that is down. Then a dead box without a collector would hold back every final result.

**Why no box can tell without that step.** Take two runs in which a box says that it has no folder, and goes down. In one, a folder is then made on it.
Every other box reads the same bytes in both, and must decide alike. The run without a folder must give final results.

**Since.** A table that most boxes feed waits for every silent box. The tester's table is fed by one box of five, and stays open, with a `known_issue_` test in `crates/xorcast/tests/processes/spool/unknowable.rs`.
Waiting only for boxes that died lately was weighed, and not built: each death of any box would stop a small table's finals, and a collector can be installed at any later time.
