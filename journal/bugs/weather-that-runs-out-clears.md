# Weather that ran out cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A warning that a hole had held was cleared once no station had a row ahead.

**Cause.** A table was one of forecasts only while it had rows ahead.

**Fix.** [The stated rule](../stated-all-clear.md) takes every table in a schedule with `--forecasts` for one of forecasts. Its SQL says by a NULL which keys lack weather, and the grid keeps no census.

**Test.** `a_hole_in_the_weather_holds_only_the_keys_for_which_the_sql_gives_null` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
