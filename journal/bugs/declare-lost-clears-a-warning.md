# `declare-lost` cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** The collector of an uncounted table died. The warning was held until its windows were declared lost.

**Cause.** A result that was final was taken for whole.

**Fix.** A table of which anything was given up or set aside is not whole.

**Test.** `one_count_does_not_speak_for_two_tables_and_what_is_declared_lost_is_not_there` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** None.
