# A stored time moved beside an instant with a zone

**Found by.** An independent tester (a model).

**How it showed.** `coalesce(off_at, <a Paris instant>)` turned 10:01Z into 09:01Z.

**Cause.** Coercion cast the column to the zoned type, which Arrow takes for a local reading.

**Fix.** Every such cast goes by way of UTC.

**Test.** `tests/sql/comparisons.test`.

**Cost.** Nothing measurable.
