# A Parquet file of 3 kB killed its box at every start

**Found by.** An independent tester (a model).

**How it showed.** Three texts of 60 kB in a dictionary, over 9,000 rows, took a box past 1 GiB.

**Cause.** Batches were sized by encoded bytes, and pages of any size were inflated.

**Fix.** Texts are read as views, and copied 1 MiB at a time. Each page's size is checked in its header.

**Test.** `crates/table/tests/parquet_values.rs`: `repeated_long_texts_come_a_few_at_a_time`, `a_row_or_a_page_past_its_limit_is_refused`.

**Cost.** One more copy of each text.
