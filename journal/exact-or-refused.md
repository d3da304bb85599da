# A value is exact, or refused

## The problem

0.7.0 guessed in three places, and independent testers (models) found a wrong value behind each guess.

| Guess | Wrong value |
|---|---|
| A time that a PostgreSQL client sends is a query's if it is typed or spelled as one, and else a file's | A program that printed a query's time into SQL moved it by the table's zone or interval |
| A rounded float stands for a `numeric` if no float column feeds it, and its first 15 digits are right | `round(avg(price) FILTER (WHERE kw > 0), 2)` was a cent low. So was `round(avg(d) - min(d), 2)`, where the difference cancels the good digits. `avg(i)::int` rounded halves to even |
| A `numeric` may be cut to 20 places anywhere in a query that rounds or tests | Two tiny numbers compared as equal. As text, 2.50 became 2.5 |

A cast to `TIMESTAMPTZ`, `to_timestamp` and `time_bucket` also dropped an instant's zone, and only two of the parsers read `.250` as a quarter of a second.

## Means and quotients

| Option | Outcome |
|---|---|
| Follow more exactly which values are made of floats | Mends the first case only. No count of digits survives a difference |
| Return every mean as a `numeric`, as PostgreSQL does | Not built. Clients of 0.7.0 get floats, and would get decimals |
| Refuse a rounded sum or difference of quotients | Not built. It refuses queries that can be answered |
| Plan again with decimal quotients of 20 places, and cast the output back | Chosen: `query/src/sql/postgres/rounding.rs` |

The second plan is used only if some rounding has a decimal there, and a float in the first. So a dashboard's `floor(epoch / 300)` keeps its plan.
PostgreSQL has no `round(float, places)`, so that now always rounds the float's `numeric`, which also suits a mean from `results.NAME`. The pass that followed floats through the plan is gone.

Of 48 queries that round, 0.7.0 gave other values than PostgreSQL in 25, and this in one: a variance, which is a `DOUBLE` here.

A quotient has no exact value, here or in PostgreSQL, so products in such a query may be cut. Everywhere else only the last step before a rounding or a comparison may cut, and it keeps a sign that it did.

The second plan also serves where a quotient is compared or is a key. With floats, `d / 10 = d * 0.1` kept 738 of 1,000 rows.

## Stored results

A result's file has its instants in UTC and its means as floats, and its bytes are promised. So `results.NAME` gave a Paris midnight the date before,
and `round(a - l, 2)` of a stored mean was low for 1,926 of 3,000 halves. The schedule's SQL still knows both, so its plan puts a note on the column: a zone, or how often a quotient was rounded to a float.
The note is a `COMMENT` in the table's definition, which jobs pin already and which 0.7.0 skips.

| Question | Options, weighed by argument | Chosen |
|---|---|---|
| The zone | Refusing every date of a stored `TIMESTAMPTZ` needs no note, but breaks the queries that were right | The note |
| Results of earlier SQL, with another zone | Refusing the change of zone would forbid mending a wrong one | The column has no one zone until a backfill, so what needs a zone is refused |
| Roll-ups that 0.7.0 set | Giving them the zone would change their days in the middle of a series | They keep UTC, and `doctor` says to set them again |
| A stored mean | Reading it as a decimal of 15 digits is right for 1.005, but 1.00333... less 0.99833... is then below the half. Carrying a bound on the error in each row would refuse only near a half, but needs a second column through every operator | Up to four roundings leave 15 digits sure, and it goes by those. A sum or difference is refused, with the cast |

The price is that `HAVING avg(a) > 5` over stored means is refused over the PostgreSQL port, though it is rarely near a tie.

## The rest

A client must say which kind of value it sends whenever the table would change one. A bin of days that cannot follow its instant's zone is refused.

The tests are in `tests/postgres/clients_check.py`, `query/tests/zones.rs` and `processes/stored_zones.rs`.
