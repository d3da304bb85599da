# Parquet text skipped the rules of `VARCHAR`

**Found by.** An independent tester (a model).

**How it showed.** Empty text was not NULL and passed `NOT NULL`, so CSV and Parquet input made two groups. Zero bytes passed.

**Cause.** Text columns were handed on as they were.

**Fix.** Both rules now hold for Parquet. An audit export's text stays as it was stored.

**Test.** `crates/table/tests/parquet_values.rs`: `text_follows_the_rules_of_csv`.

**Cost.** One more pass over each text column.
