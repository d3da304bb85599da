# Portals outlived their transaction

**Found by.** An independent tester (a model).

**How it showed.** The sixteenth transaction with asyncpg's `cursor()` failed with "too many prepared statements and portals".

**Cause.** Only `Close` freed a portal. A `Parse` that failed was counted too.

**Fix.** Portals go when their transaction ends, and a message counts only once it has succeeded.

**Test.** `tests/postgres/clients_check.py`: `test_what_failed_or_has_ended_is_not_held`.

**Cost.** Nothing measurable.
