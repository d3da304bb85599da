# Modes that were asked for at login were ignored

**Found by.** An independent tester (a model).

**How it showed.** A read-only session wrote.

**Cause.** Only a few startup parameters were read.

**Fix.** Those of transactions are too.

**Test.** `test_settings_at_login_hold` in `tests/postgres/clients_check.py`.

**Cost.** None.
