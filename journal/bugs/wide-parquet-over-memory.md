# A wide Parquet file took a box past its memory

**Found by.** An independent tester (a model).

**How it showed.** 600 columns of doubles, as pyarrow writes them, took 805 MiB of 512.

**Cause.** All columns were open at once, each with its dictionary and a page.

**Fix.** Where they would take over 96 MiB, the columns take turns, for 32 MiB of rows at a time.

**Test.** `crates/table/tests/parquet_values.rs`: `the_columns_of_a_wide_file_take_turns_and_keep_their_rows`.

**Cost.** Such a file's dictionaries are decoded again for each turn.
