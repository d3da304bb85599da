# A roll-up lost its lookup version, and stayed stale

**Found by.** An independent tester (a model).

**How it showed.** Its source was mended from 20000 to 20, and it served 20000 as final.

**Cause.** Versions were kept only for windows that still had readings.

**Fix.** Each table keeps the newest 32 versions that roll-ups have read. Past that, a roll-up whose input is revised is no longer served as final.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_roll_up_keeps_its_lookup_version_or_is_withheld_once_it_cannot_follow_a_revision`.

**Cost.** Up to 32 old versions of such a table.
