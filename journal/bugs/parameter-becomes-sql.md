# A parameter ran as SQL in a query of the catalog

**Found by.** An independent tester (a model).

**How it showed.** The value `x\' UNION ALL SELECT ... --` gave a table's rows, and `a''b` came back as `a'b`.

**Cause.** The translated statement was printed from its tree, and sqlparser does not double a quote after a backslash or beside another.

**Fix.** Quotes are kept out of the tree. A stand-in takes their place until the statement has been printed.

**Test.** `tests/postgres/clients_check.py`: `test_a_parameter_stays_a_value_in_a_query_of_the_catalog`, and
`texts_and_names_come_through_a_translation_as_they_were`.

**Cost.** Nothing measurable.
