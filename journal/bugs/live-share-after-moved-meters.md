# Moved meters read as missing in live figures

**Found by.** Reading the code.

**How it showed.** For four windows after a new lookup version, a feeder's live share was too high.

**Cause.** The usual counts knew no versions.

**Fix.** Live shares use the rule of committed ones: a fall counts only if it is larger than all gains. The next whole result resets the other keys.

**Test.** `crates/live/src/shares.rs`: `meters_that_a_lookup_table_has_moved_are_not_missing_but_others_are`.

**Cost.** Until that result, most keys have no live share.
