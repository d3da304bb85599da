# Pieces of a `string_agg` failed with an internal error

**Found by.** An independent tester (a model).

**How it showed.** In a build between 0.4.0 and 0.5.0, `split_part`, `string_split`, `substr` or `regexp_replace` of a `string_agg` failed once it was
compared, joined or grouped.

**Cause.** `string_agg` gives Arrow's other kind of text. The calls that replace DataFusion's always gave the usual kind, after types were settled.

**Fix.** They are cast back to the type of the call that they replace.

**Test.** A case in `tests/sql/expressions.test`. The tester's script failed before the fix.

**Cost.** Nothing measurable.
