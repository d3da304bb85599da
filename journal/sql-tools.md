# Analysts' tools

An independent tester (a model) could not add a table in Superset, or connect by ODBC. pandas, Polars and JDBC's metadata calls failed too. Each was run for real, and given what it asked for.

## The catalog

These tools join a dozen relations that list indexes, defaults and constraints, through functions that the engine lacks. No table here has any of those. So the translator drops each left join to such a
relation, and replaces a query that can have no rows, without understanding what it would compute. One slip broke psql's `\d`: an aggregate in a subquery was taken for the outer query's.

## Repeatable reads

`postgres_fdw` always asks for `REPEATABLE READ`.

| Option | Outcome |
|---|---|
| Accept the words, and pin each query by itself | Two scans of one join could see different rows |
| Keep the transaction's state on the leader | An idle client would hold memory and files there, and lose them with the leader |
| After each query, compare the digests of what the earlier ones would read now | Chosen. It holds nothing, and a change gives error 40001. It costs a read of the catalog for each earlier range, so a transaction may have 100 |

## A server that trusts the answer

`postgres_fdw` hands over `n / 2 = 3`, which holds for 7 there and not here. So its queries pass a list of what means the same in both, and the rest is refused. The test gives PostgreSQL the same rows, and compares.

Superset then added tables and charted results, but its time bounds chose no windows: it writes them with PostgreSQL's patterns for `TO_TIMESTAMP`. Its two patterns now become casts.
