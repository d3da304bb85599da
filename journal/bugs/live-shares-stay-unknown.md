# A live result kept its first shares for as long as no file came

**Found by.** The island test, run by an independent tester (a model).

**How it showed.** The island test failed now and then on a busy machine. A script of the same steps failed 8 times in 48 on 0.6.0: the live shares stayed empty after the window's final result.

**Cause.** Live figures are kept under a digest of what they depend on. It said only whether there were usual counts, not which. Counts from a provisional result cannot show that nothing is missing, and the final result's did not replace those figures.

**Fix.** The digest has the counts themselves.

**Test.** `live_shares_follow_the_usual_counts_though_no_file_has_come` in `crates/xorcast/tests/processes/spool/islands.rs`.

**Cost.** One more live job after each result, while somebody asks, and the counts are hashed at each look.
