# Sums that do not depend on order

**Chosen:** a fixed-point number with limbs only where the terms have bits, rounded once at the end. Variance and
regression are built from the same sums, and percentiles from counted values that spill. What each function returns is
in [docs/operators.md](../docs/reference/operators.md).

## The problem

A committed output must be the same bytes as the reference run. Faults change which box adds which rows, and in what
order. DataFusion's float sums change with the order, and its integer and decimal sums wrap without a word. Failing at
the first overflow is no cure: whether M + M - M overflows on the way depends on the order too.

The state also crosses the network, once for each group in each batch, so it must be small.

## Four ways to add floats

A million values in 20 random orders, best time, on a shared machine (`examples/sums.rs` at 70e1fda). *Readings* are
thousandths between -3 and 50. *Cancelling* values span 40 powers of ten, each with its negative, and sum to 1.

| | Readings: ns a value | State, bytes | Different answers | Cancelling: ns a value | State, bytes | Different answers |
|---|---|---|---|---|---|---|
| Plain | 0.3 | 8 | 18 | 0.3 | 8 | 20 |
| Compensated | 1.9 | 16 | 1 | 1.9 | 16 | 20 |
| Expansion: floats that do not overlap | 25.0 | 40 | 1 | 60.7 | 8 | 1 |
| **Limbs** | 5.9 | 20 | 1 | 10.2 | 22 | 1 |

Compensation is the trap. It passes on ordinary readings, so tests on such data would have let it through, and it has
no guarantee. Expansions are exact but walk their whole list for each value, and they overflow where the true sum of
MAX + MAX - MAX does not. An accumulator as wide as every float would take over 260 bytes a group, so it was not built.

Limbs lie 32 bits apart and are 128 bits wide, so a term touches one limb and nothing carries until a limb is full.
Ordinary data needs two or three. Integers and decimals use one 128-bit number, and reach for limbs only if that
overflows. A row can also be subtracted exactly, which gives moving windows constant time a row.

## Variance needs no clever formula

Running updates such as Welford's exist because n·Σx² − (Σx)² cancels. They depend on order. With exact sums of x and
of x², which has 106 bits and takes three additions, the schoolbook formula does not cancel, and merging is addition.

## Percentiles

A group's values are kept as they come, and selected from without sorting. Past the memory budget they are counted,
which is enough for measurements: voltages take a few hundred values however many rows there are. Values that do not
repeat go to scratch in sorted runs, and are merged a page at a time. This happens inside the accumulator, because
DataFusion spills a group's state only as one piece. One group of 22.6 million floats, with a second percentile and a
distinct count beside it, peaked at 50 MB.

## Against DuckDB

43 aggregates for each of 2,222 meters, over 2 million rows:

- Decimal sums, medians and all percentiles are the same bytes. Float `percentile_cont` at first differed in the last
  bit for 6 to 11% of meters. Of six formulas tried on 3,000 groups, only a fused multiply-add matched in all. It rounds
  once less and is the same on every processor, so we use it.
- `avg` of decimals differs in the last bit for 608 meters. Exact fractions agree with ours for all 2,222.
- Float sums, deviations and correlations differ by up to 2e-13, and regressions by up to 3e-9, as DuckDB rounds on the way.

100 × 0.07 is a hair over 7 in floats, so a plain ceiling takes the wrong row for `percentile_disc(0.07)`. A product
within two rounding steps of a whole number counts as that number.

## Traps in DataFusion

- Its rule for a single DISTINCT turns the other sums into sums of sums, which rounds twice. The rule is left out.
- An aggregate with `WITHIN GROUP` has its input sorted, and one that asks not to is never told the direction. Our
  percentiles move the direction into the function while the plan is optimized.
