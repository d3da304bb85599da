# A NULL in a CSV result of one text column cannot be queried

**Found by.** An independent tester (a model).

**How it showed.** A quiet window gave NULL for `max(src)`, and each query of that column in that window then failed.

**Cause.** That cell has the bytes of empty text, so it is [refused](k08-empty-text-is-null.md), though this SQL can give none.

**Fix.** None yet. The manual says so. `schedule result` still gives the file.

**Test.** `a_csv_result_of_one_column_is_refused_where_empty_text_and_null_are_alike` in `crates/table/tests/outputs.rs` asserts the refusal.

**Cost.** Nothing measurable.

**Tried.** Weighed, not built: a mark on the column that says whether its SQL can give empty text. Roll-ups compare their stored columns as text, so
it would break those of 0.4.0. The reader would need the SQL of each result's own job.
