//! More queries by feeder and minute, such as a utility would run beside the main job.

const LATEST: &str = "(SELECT *, row_number() OVER (PARTITION BY feeder_id, meter_id, ts \
    ORDER BY rev DESC NULLS LAST, kw DESC NULLS LAST, kvar DESC NULLS LAST, volts DESC NULLS LAST) AS pick \
    FROM readings) WHERE pick = 1";

/// Each of these could be combined before a shuffle.
const AGGREGATES: [&str; 9] = [
    "avg(volts) AS volts_mean",
    "count(*) FILTER (WHERE volts < 216) AS sags",
    "sum(kw) FILTER (WHERE kw < 0) AS kw_exported",
    "min(kvar) AS kvar_min, max(kvar) AS kvar_max",
    "count(*) FILTER (WHERE rev > 0) AS corrections",
    "max(kw) AS kw_max, avg(kw) AS kw_mean",
    "count(*) - count(kw) AS blanks",
    "sum(abs(kvar)) AS kvar_gross",
    "max(volts) - min(volts) AS volts_range",
];

/// Even numbers count each reading once, as the main job does. Odd ones take raw rows, and so can combine. They repeat from 18 on.
pub fn further_sql(number: usize) -> String {
    let rows = if number.is_multiple_of(2) { LATEST } else { "readings" };
    let aggregates = AGGREGATES[number % AGGREGATES.len()];
    format!(
        "SELECT feeder_id, date_trunc('minute', ts) AS minute, {aggregates} FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"
    )
}
