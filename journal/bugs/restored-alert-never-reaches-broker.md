# A restored alert could never overrule the broker

**Found by.** An independent tester (a model).

**How it showed.** If the alert had been switched off and on after the backup, the broker kept `"firing": false` for good.

**Cause.** The lost history's words had a later life of the alert, and so a greater version than any result to come.

**Fix.** Such a life is read as the present one. [The first plan](../kept-boards.md) was a new life.

**Test.** `what_a_lost_history_told_a_receiver_is_overruled_or_taken_up`.

**Cost.** None.
