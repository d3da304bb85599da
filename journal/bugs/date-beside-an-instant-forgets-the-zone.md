# A date beside an instant forgot the zone

**Found by.** An independent tester (a model).

**How it showed.** In an ASOF JOIN, `date_diff`, a row, `least` and `nullif`, a date stood for midnight in UTC. A day's first hours got the old tariff.

**Cause.** A date got the instant's zone only in listed tests.

**Fix.** It gets it in every function, test, join and column, and inside rows and lists that are written out. Inside a stored row or list it is refused. It could not be done in the cast, since DataFusion drops the zone before it casts.

**Test.** `a_date_starts_in_an_instants_zone_wherever_the_two_meet` in `crates/query/tests/zones.rs`.

**Cost.** `coalesce`, `CASE` and `UNION` of a date and such an instant give other values than in 0.8.0.
