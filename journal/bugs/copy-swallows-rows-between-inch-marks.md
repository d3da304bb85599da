# COPY made one row of all between two inch marks

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** Of 20 rows, 5 counted. `load` read all 20.

**Cause.** By PostgreSQL's rule, a quote opens anywhere in a cell.

**Fix.** A quote in the middle of a cell is refused, since a file keeps it and PostgreSQL drops it. So is a row of several lines, two of which have a row's
cells and a time in its place.
The same tester saw COPY keep the spaces after commas that `load` drops, which gave one meter two keys. COPY now goes by the header, as a file does.

**Test.** `postgres/src/writes/copy_data.rs`: `quotes_swallow_no_rows`, and `tests/postgres/tools_check.py`: `test_copy_has_the_guards_of_a_file`.

**Cost.** CSV that counts on PostgreSQL to drop such quotes must be mended.
