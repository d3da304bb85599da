# After a restore, windows that a fast meter had reached never became final

**Found by.** An independent tester (a model), with `restore-expires-future-windows.py`.

**How it showed.** One meter of 101 was five windows ahead, and a backup without input was restored. Those windows got one short, provisional result. Sending all again, `dismiss` and `declare-lost` did not replace it.

**Cause.** The restore expired every window with a row, even one that had not begun. And only a receipt let a refilled window's result be replaced, though that result had read nothing that expired. A stream gets no receipt for such a window.

**Fix.** A window that had not begun at the backup, and has only rows of streams that the restore distrusts for it, loses those rows but is not called expired. It runs again as rows come, and `declare-lost` makes it final.
In any other expired window, a result from after the last expiry is replaced on an operator's word. Both rules need cluster version 2.

**Test.** `a_restore_leaves_a_window_that_only_a_fast_meter_had_reached_to_declare_lost` in `crates/input/tests/rules/streams.rs`, and `a_first_result_that_came_after_the_expiry_is_replaced_on_an_operators_word` in `crates/book/tests/state/refills.rs`.

**Cost.** None.

**Not done.** The script asks for a final result with no operator, and still fails. The fast meter's answered rows went with the old grid, and nothing shows that other batches have brought them back. So the window waits, as after any loss of a stream's rows.
