# A cut's loss within a count's variation ended the other side's warning

**Found by.** Reading the code, after [the last fix](side-that-recovers-first-clears.md).

**How it showed.** Both sides saw a key fire. One had lost some meters by the cut and got as many back, so it ended the warning at the receivers.

**Cause.** The side's all-clear overruled every older word. No count can help: a dead meter here and a live one beyond the cut give the same counts as a dead one there and a live one here.

**Fix.** The receivers can tell the two apart. An excused all-clear now bears the version just after this side's last firing, so it ends nothing that the other side has said since. It comes one window later, so that the other side's word is there first, and nothing ends and begins again.

**Test.** `a_key_whose_loss_by_a_cut_is_made_up_for_ends_no_warning_of_the_other_side` in `crates/warn/tests/levels/islands.rs`, with either side and either receiver first.

**Cost.** Such a warning ends one window later. If the other side is dead or cannot reach the receiver, the key is cleared within `--max-missing`, as it is with dead meters.

**A wrong guess** was that the grid's newer version always hides the island's word. It does so only while the grid goes on firing.
