# A time that was read over the PostgreSQL port moved when it was sent back

**Found by** an independent tester (a model).

**How it showed.** In a table with `time_zone`, a correction replaced the reading of an hour before. `interval_end_seconds` did the same, and so did `COPY` out and in. With `thousands_mark = '.'`, that also turned 1.500 into 1500.

**Cause.** A `timestamp` has no offset. The port gives stored times, and read them back as a file's.

**Fix.** `SET xorcast.values` says which is meant. Without it, a time that would move is refused if it may have come from a query: it is a parameter, has a type, is ISO 8601 in a `COPY` of text, as from psycopg's `write_row`, or has the port's own spelling, with six places and perhaps `+00`. The first fix missed that offset: `test_a_copy_with_offsets_is_known_for_a_querys`. Beside such a time, so is a number whose point would group thousands.

**Test.** `test_a_time_that_was_read_is_not_moved_when_it_is_sent_back` and the next in `tests/postgres/clients_check.py`.

**Cost.** A program that sends local times as parameters, or in a `COPY` of text, needs the setting. A time that someone spells anew in SQL or CSV is a file's, as the manual has always said. Both have `known_issue` tests.

**Weighed.** Refusing plain SQL and CSV too would refuse the manual's own two examples. Taking parameters for stored times would move the rows of programs written for 0.6.0, unseen. Answering with `timestamptz` would change every reader's types, and not help intervals.

**Tried, and undone.** To spare programs of 0.6.0, the box remembered the times of a token's last answers, and refused only those. An independent tester (a model) broke that both ways. A correction moved again if a new row came first, or if its time was from a schedule's result. And west of UTC a new local time is always one that is stored, so a look at the table blocked a plain file. Nothing but the client can say where a time is from.

A `COPY` of text at first refused the table's own format too, which no driver writes: `test_a_copy_of_text_takes_times_in_the_tables_own_format`.

**Scripts.** `copy-text-refuses-the-tables-own-format`, `copy-out-and-in-changes-values`, `timestamptz-copy-still-changes-values`, `own-row-lets-read-times-move` and `select-blocks-copy-of-a-file`.
