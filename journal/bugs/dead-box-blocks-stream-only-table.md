# A dead box held back a table that has only streams

**Found by.** An independent tester (a model).

**How it showed.** No window became final.

**Cause.** Any collector was taken for a spool, so the roll was called.

**Fix.** A stream is none, nor is a source with `@` that has only been announced.

**Test.** `debts::no_roll_is_called_for_a_table_that_has_only_streams` of `input`.

**Cost.** None.
