# A repeated load paid the debt of a later file of the same name

**Found by.** An independent tester (a model).

**How it showed.** Monday's `load --replaces export.csv` ran again after Tuesday's `export.csv` was withdrawn. Tuesday's windows became final with 1 row of 4.

**Cause.** A load counted as a repeat only if no debt had that name.

**Fix.** A load whose files have all paid, and which names a debt that was paid, is a repeat and pays nothing. If its files are known and have no note of a payment, a name that fits both a paid and an open debt is refused, with their digests.

**Test.** `a_load_that_is_repeated_pays_no_later_debt_of_the_same_name` in `crates/input/tests/rules/loads.rs`.

**Cost.** The log remembers a table's last 1,024 paid debts. A load that is repeated after more than that can still pay a namesake.

**Tried.** At first such a load never paid. A tester found that a file which came back and was withdrawn again could then not be replaced by the same load. It now pays a debt of the very file that it replaced before.
