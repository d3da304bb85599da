# One line of a receipt named two pushes

**Found by.** An independent tester (a model).

**How it showed.** A file that was pushed under two windows counted in both.

**Cause.** A later window's receipt names a file's late rows, and so it named a whole push too.

**Fix.** Bytes that are pushed into several windows need a line in each.

**Test.** `debts::one_line_names_one_push` of `input`.

**Cost.** None.
