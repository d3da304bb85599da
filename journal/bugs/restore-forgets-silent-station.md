# A restore forgot a silent station

**Found by.** An independent tester (a model).

**How it showed.** A warning that was held for the station was cleared.

**Cause.** The list of stations was a setting, which a restore dropped.

**Fix.** [The stated rule](../stated-all-clear.md) takes every table in a schedule with `--forecasts` for one of forecasts. Its SQL says by a NULL which keys lack weather, and the grid keeps no census.

**Test.** `a_hole_in_the_weather_holds_only_the_keys_for_which_the_sql_gives_null` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
