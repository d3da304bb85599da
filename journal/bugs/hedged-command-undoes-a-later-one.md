# A cut-off box applied its copy of a command after the correction

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** The retention went back from a day to 10 s, and readings expired.

**Cause.** A change was refused if it had been overtaken since a position that its *box* had read. A box that is cut off reads that position when it is back.
And only the same deed overtook it: a stale `load --from --to` could pay the debt of a later withdrawal.

**Fix.** [The client is handed the position](../order-of-requests.md), and any later request about the same table, schedule, job or setting overtakes it.

**Test.** `processes/api.rs`: `a_copy_of_a_command_that_a_box_gets_late_undoes_no_later_command` records a command's bytes, and plays them to the box again.
`book/tests/state/overtaken.rs` has other pairs.

**Cost.** One more round trip and one more read of the log for each change. Of two commands about one table at the same instant, one is asked again.
