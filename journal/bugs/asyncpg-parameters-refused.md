# asyncpg could send no number or time as a parameter

**Found by.** Reading, and then with the real client.

**How it showed.** `kw > $1` with 8 gave "expected str, got int", even under a cast.

**Cause.** Every parameter without a type was described as text, and such a client encodes by what it is told. A binary `NUMERIC` was refused too.

**Fix.** The search that finds numbers' places now runs for each family of types, and the client is told the result. A number is described as
`numeric` or `float8` and then treated as if written out, so it is never rounded to its neighbour.

**Test.** `Asyncpg` in `tests/postgres/clients_check.py`. Before the fix, every case with such a value failed with that message.

**Cost.** One to three more trials when a statement with open parameters is first described. A program that passed a time as text to asyncpg must pass
a `datetime`, or write `$1::text`.

**Tried.** Describing a number by its neighbour's type, as PostgreSQL does, was weighed. asyncpg would then cut 8.5 to 8 before it sends it.
