# The forecast ran away after an outage

**Found by.** An independent tester (a model).

**How it showed.** After twelve hours of zeros it gave up to 3,300 kW for feeders that never drew over 147.

**Cause.** A day's mean hardly varies, so its weight was large, and was then applied far outside the examples' range.

**Fix.** That input and the result are held to their ranges in the examples. That alone left errors of up to 149 kW, so quarters near 0 are left out too.

**Test.** `a_glitch_or_an_outage_does_not_carry_the_forecast_away` in `crates/query/tests/recipes.rs`.

**Cost.** [On public series](../forecast-recipe.md#outliers-and-the-range-of-a-fit) the error is 0.6% higher at 15 minutes, and 0.8% lower at 24 hours.
