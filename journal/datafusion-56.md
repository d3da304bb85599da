# What DataFusion 56.1 gets wrong

Three wrong answers of 0.5.0 had been mended in DataFusion after our release of it. The reference run has the same planner, so no audit
sees such a bug. We looked for the others in three ways.

| Way | Size | What it found in 0.5.0 |
|---|---|---|
| Its log, from the branch of 56 to 8f28f3ed3e (2027-01-02), and searches of its reports | 710 commits, of which 175 subjects were left after a filter, and 25 were read | The list below |
| Its own `sqllogictest` queries, on the same tables here and in DuckDB | The 5,518 that DuckDB could run | Backslashes, lateral joins, `trunc`, `grouping()`, and wrong rows from subqueries with a join inside |
| A second generator, `tests/sql/stacks.py`, written from that list | 1,500 queries | 83 wrong and 287 refused. The first generator found nothing in as many |

## Wrong, and mended

Numbers are DataFusion's pull requests.

| Upstream | What was wrong | The rule now |
|---|---|---|
| 27113 | A group's key passed for unique after a second grouping, so counts, groups and order were wrong | Neither the planner nor the optimizer learns of any key (`uniqueness.rs`) |
| 28834 | The `ON` of a lateral join read an inner table of the same name | Every lateral join gets a domain, and shows only its own name |
| 27244, 27019, 27783 | `EXISTS`, `IN` and scalar subqueries with a join inside confused columns of one name | DataFusion keeps a subquery only if no name on the way up can clash, and no join is on it |
| 27556 | A recursive `UNION` lost rows, as with `('x','a','b'), ('x','b','a'), ('x','c','d')` | We drop its repeats ourselves (`new_rows.rs`) |
| 26927 | `~` became a `LIKE` with a bare backslash | It is a call before the optimizer sees it |
| 27819 | `trunc` of a float at 400 places was NaN | It shares the code of our `round` |
| Ours | `grouping()` of the first of 64 keys was NULL: our `>>` turned a number that did not fit into NULL | A function's argument that does not fit is an error. `grouping()` keeps DataFusion's shift |
| Ours | `time_bucket(('300'), ts)` counted months | Text where one of our functions wants an interval goes through our cast |

## Not seen wrong, and shut out all the same

| Upstream | Risk | The rule now |
|---|---|---|
| 25053, 28726, 27347, report 16965 | An order is inferred through a join, a union or a group, or for grouping sets. That through a group failed one of 8,000 generated jobs | Nothing is known of the order there (`unordered.rs`) |
| 28730, 28780, 27430, 27772, 27584, 27532, 26719 | An answer from statistics, or a `LIMIT` that stops a group or a window early | Physical rules are off unless listed (`physical.rs`), so a new release's are off too |

## Tried, and right already

27856 (`TRY_CAST` in a comparison), 28557 (order after adding months), 27423 (sort keys that differ in an operator), 27439 (order of a window's results),
27802 (`ORDER BY` an alias), 27313 (`lag` by 0), 27214 (`epoch` of years), 26634 (a guarded cast in a join's test). Earlier rules of ours cover
27222, 27117, 26942, 26874 and report 25519. Fixes for files, several partitions, volatile functions and aggregates that we replace do not apply.
`array_length([[]], 2)` was 0, where 28038 makes it NULL. We now refuse any dimension but 1, as DuckDB does.

## Ways to be rid of the keys

| Option | Why not |
|---|---|
| Patch `datafusion-common` | 2.3 MB of copied source, and it mends one of the places that derive keys |
| Leave out the rules that use keys | One of the four prunes columns, and the planner itself chooses `ROWS` for `RANGE` by them |
| Strip them once | Any rule that builds a group again derives them again |

So they are stripped from each table as it is planned, and before each rule. A column that is neither grouped nor aggregated is now refused even where a
subquery's key fixes it, as in DuckDB. A join that a key made idle now runs.

A first run of the upstream queries showed 224 differences. 145 came from the trial itself, which wrote a row of NULLs as an empty line of CSV.
