# One glitch warned for the whole lookback

**Found by.** An independent tester (a model).

**How it showed.** A reading of 9999 kW a week ago kept a 40 kW feeder firing.

**Cause.** It stayed in the error of a least-squares fit.

**Fix.** An earlier quarter of over three times the feeder's 99th percentile is a gap.

**Test.** `a_glitch_or_an_outage_does_not_carry_the_forecast_away` in `crates/query/tests/recipes.rs`.

**Cost.** None [on public series](../forecast-recipe.md#outliers-and-the-range-of-a-fit).
