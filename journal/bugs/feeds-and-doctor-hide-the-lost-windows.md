# After a restore, `feeds` and `doctor` hid the windows that were lost

**Found by.** An independent tester (a model).

**How it showed.** They showed none of three.

**Cause.** A restore dates all input anew, so the table looked like history that had just been loaded.

**Fix.** The table keeps since when it was fed.

**Test.** `debts::the_windows_between_a_backup_and_its_restore_are_shown_as_owed` of `input`.

**Cost.** None.
