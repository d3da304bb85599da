# COPY took a file that was cut within its last number

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** 1250 was stored as 12, in a table with `require_line_end`.

**Cause.** COPY cuts its own lines, and had none of a file's guards.

**Fix.** A last line without an end is judged by the function that judges a spooled file's, in text and in CSV. One that looks whole is still taken without
that option, since programs often send their rows so.

**Test.** `postgres/src/writes/copy_data.rs`: `a_last_line_without_an_end_is_judged_as_in_a_file`, and `tests/postgres/tools_check.py`: `test_copy_has_the_guards_of_a_file`.

**Cost.** The last cell of each row is copied once.
