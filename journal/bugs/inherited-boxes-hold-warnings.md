# Boxes that only a result's history lacked held warnings

**Found by.** An independent tester (a model).

**How it showed.** In an alert that read the weather too, one dead collector counted as a cut segment. With a lookback on a lookback, one missed window held its key for the whole lookback.

**Cause.** A job's `missing_boxes` has those of all results that it reads. They were taken for what it lacks of its own tables and its own time.

**Fix.** `lacking_boxes` gives just those, and `lacking_below` adds those of the results of its own time.

**Test.** `a_dead_collector_is_no_cut_to_an_alert_that_reads_the_weather_too` and `a_window_that_was_missed_holds_no_key_for_a_whole_lookback_on_a_lookback` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** The judge opens more jobs for a provisional history.
