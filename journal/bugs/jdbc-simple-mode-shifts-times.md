# JDBC's simple mode moved times by its machine's offset

**Found by.** An independent tester (a model).

**How it showed.** A `LocalDateTime` of 10:00 from New York was stored as 15:00.

**Cause.** The driver writes `('2027-01-05 10:00:00-05'::timestamp)`, and only bound parameters dropped their offset.

**Fix.** An `INSERT` reads that very spelling as it does the parameter. Any other cast still changes nothing.

**Test.** `test_a_parameter_that_jdbc_spells_out_drops_its_idle_offset` in `tests/streams/ways_in_check.py`.

**Cost.** Someone who wrote that spelling by hand gets PostgreSQL's meaning, and no longer 0.6.0's.
