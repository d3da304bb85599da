# A borrower reduced rows that were dealt by another key

**Found by.** An independent tester (a model).

**How it showed.** Beside a schedule, a job committed 80,000 rows for 20,000.

**Cause.** The loan was checked on the cut in which every bet is lost. With its bets, the job ran another stage first, and gave that one the lender's shares.

**Fix.** The cut that really runs must have the lender's map and key in its first stage too.

**Test.** `a_first_stage_that_bets_on_a_narrower_key_does_not_reduce_the_lenders_streams`, and generated queries in `a_step_that_is_used_twice_gives_the_same_with_and_without_a_loan`.

**Cost.** Such a query shuffles for itself.
