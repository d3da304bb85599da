# `declare-lost` for an expired window reported success

**Found by.** An independent tester (a model).

**How it showed.** Nothing became final, and other sources owed the window again.

**Cause.** It opened the window without asking.

**Fix.** It is refused, with the reason, until the window has files again.

**Test.** `debts::an_expired_window_cannot_be_declared_lost` of `input`.

**Cost.** None.
