# A join of tables with two lengths of window was refused

**Found by.** An independent tester (a model).

**How it showed.** Each table was complete, but the query lacked receipts for windows that the first cannot have.

**Cause.** A job has one set of windows, and each was checked against every table.

**Fix.** A table is not asked for a window that lies inside one of its own that the job reads, unless it has such a window.

**Test.** `a_table_owes_nothing_for_the_shorter_windows_of_another`.

**Cost.** Nothing measurable.
