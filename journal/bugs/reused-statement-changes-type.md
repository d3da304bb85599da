# A float's bytes were read as an integer

**Found by.** An independent tester (a model).

**How it showed.** After a schedule's `sum` became `avg`, a prepared statement gave 4626604192193052672 for 21.0 through JDBC.

**Cause.** Types were remembered only when a statement was described, and that driver describes its portal.

**Fix.** Every answer is compared with the last description of either kind, and refused if it differs.

**Test.** `tests/postgres/clients_check.py`: `test_a_prepared_statement_never_gives_other_columns_than_it_was_described_with`.

**Cost.** Nothing measurable.
