# A number without a type was rounded, or made its neighbour text

**Found by.** An independent tester (a model).

**How it showed.** On an `INTEGER`, `kw > $1` with 8.5 left out 9. `max(CASE WHEN kw > $1 THEN $1 ELSE kw END)` with 150 gave 99.

**Cause.** Such a parameter was always written in quotes.

**Fix.** The engine says which parameters stand in a number's place, and those are written out as numbers.

**Test.** `tests/postgres/clients_check.py`: `test_a_number_without_a_type_is_as_if_written_out`.

**Cost.** One more reading of the statement, if an untyped parameter spells a number.

**Tried.** Texts in quotes as stand-ins: the planner refuses `CASE ... END / 4` before anything is learnt.
