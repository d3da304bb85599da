# `COPY` cut fractions of a microsecond

**Found by.** An independent tester (a model).

**How it showed.** Of two events 500 ns apart, the key dropped one.

**Cause.** It went through the reader of streams, which cuts them.

**Fix.** `Table::read_cells` keeps the table's options.

**Test.** `tests/streams/senders_check.py`: `test_a_copy_cuts_no_time`.

**Cost.** Such times need `sub_microsecond`, as in a file.
