# A forced recovery forgot how a table was altered

**Found by.** An independent tester (a model).

**How it showed.** The backlog was read by the old options: -994 kW for 5.

**Cause.** Boxes kept only the definitions of tables with a key.

**Fix.** They keep all.

**Test.** `a_table_without_a_key_gets_its_last_definition_back_too` in `crates/input/tests/rules/recovery.rs`.

**Cost.** It needs cluster version 2.
