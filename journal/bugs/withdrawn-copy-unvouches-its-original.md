# Withdrawing a loaded copy took back its original's word

**Found by.** An independent tester (a model).

**How it showed.** The empty windows between its rows got no result.

**Cause.** A load's outermost windows were kept by the file's digest alone.

**Fix.** They are kept by its source too.

**Test.** `debts::a_load_goes_on_vouching_when_its_copy_is_withdrawn` of `input`.

**Cost.** None.
