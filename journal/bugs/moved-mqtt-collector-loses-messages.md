# An MQTT collector that moved lost the messages of the gap

**Found by.** An independent tester (a model).

**How it showed.** A collector was stopped, and started 8 s later on another box. The window was final with 84 of 120 rows.

**Cause.** A new folder gets a new client ID, so the broker had kept nothing for it. The collector took a new session for a new source.

**Fix.** It marks its beginning in the inbox. The box counts that as a loss if the log knows the source. A collector that takes its folder along keeps its session, and needs no operator.

**Not chosen.** A client ID made of the table and the source. Two grids on one broker would then take each other's messages.

**Test.** `tests/streams/ways_in_check.py`: `test_a_known_source_that_starts_in_a_new_folder_may_have_lost_rows`.

**Cost.** One `table declare-lost` when a source gets a new folder, also if it had written over HTTP until then.
