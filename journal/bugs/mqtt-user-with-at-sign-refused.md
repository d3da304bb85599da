# An MQTT user with an at sign could not log in

**Found by.** An independent tester (a model).

**How it showed.** The broker was sent `meters%40utility`.

**Cause.** The name was not decoded.

**Fix.** It is.

**Test.** `tests/streams/senders_check.py`: `test_a_users_name_may_have_an_at_sign`.

**Cost.** None.
