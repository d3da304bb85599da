# Through pg8000, `day + $1` with 7 added seconds, and `ts - $1` with a time was refused

**Found by.** An independent tester (a model).

**How it showed.** A week's range was seven seconds long. `$1 - ts`, `to_timestamp($1)` and `ROWS $1 PRECEDING` were refused too.

**Cause.** A parameter beside a time was taken for an interval before its value was known.

**Fix.** If its text spells a number or a time, it is read as that. If the statement cannot be planned with the types first found, the others that
such a place allows are tried.

**Test.** `Pg8000` in `tests/postgres/clients_check.py`. Without the fix ten of its cases were refused.

**Cost.** One more trial when a statement with a parameter beside `+` or `-` is first described, and up to 11 more if it fails.

**Tried.** A bare `ts - $1` in the select list is a timestamp or an interval, by the value, but the client is told its type first. It is told a
timestamp, and a time as the value is refused with the advice to cast. PostgreSQL chooses the other way, and refuses an interval.
