# A forced recovery forgot where repair had moved an output

**Found by.** An independent tester (a model).

**How it showed.** Both keepers of an output were drained, and the voters went back to older disks. After `cluster recover`, `doctor` called the
output lost, and 8 of 12 boxes could not give it.

**Cause.** A job that was handed in was dropped if the log had it with the same bytes. A former holder that handed in first hid the present ones in
the same way.

**Fix.** The leader lists the keepers of both, since a placement has no version, and repair drops those without a copy. Packs under another ID take
the place of the listed ones if none of those keepers is up.

**Test.** `a_recovery_from_old_disks_finds_an_output_where_repair_has_moved_it` and
`former_holders_do_not_hide_the_present_ones_whichever_hand_in_first` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** One entry for each output that has moved.

**Tried.** Letting the last hand-in win was weighed. A former holder that returns late would then undo a repair.
