# A lagging meter stopped all giving up

**Found by.** An independent tester (a model).

**How it showed.** One meter's clock was slow by more than `give_up_after_seconds`. A dead source was then never given up, and no window became final.

**Cause.** Nothing was given up until every owed window had been quiet for ten seconds, and the meter kept one busy.

**Fix.** A wait without a limit is only for files that a receipt names, while their own windows get files. Any other file puts giving up off by the option's value at most.

**Test.** `a_lagging_meter_spares_only_the_newest_debts` in `crates/node/src/give_up.rs`.

**Cost.** Beside such a meter, giving up takes twice as long. A backlog without receipts that takes longer than that is given up, and corrects its results as it comes.
