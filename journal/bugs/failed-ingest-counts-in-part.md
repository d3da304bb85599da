# Part of a file whose ingest had failed was in final jobs

**Found by.** An independent tester (a model): `failed-ingest-counts-in-part`.

**How it showed.** A box was killed while it listed a month's file. A job over that month was final with a fraction of the rows.

**Cause.** A long file takes several entries of the log. Only receipts showed that some were missing, and the table had none.

**Fix.** In such a table, a file is in doubt from its first entry until its last.

**Test.** `doubts::without_receipts_a_push_that_is_listed_in_part_is_in_doubt_until_the_rest_comes` of `input`.

**Cost.** While a long file is being listed, queries of its windows are provisional. The rule needs cluster version 2.
