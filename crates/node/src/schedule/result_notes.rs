//! Which [`ColumnNote`]s hold for a table of results, whose windows may have been run with different SQL.

use xorcast_catalog::RankedSchedule;
use xorcast_model::engine::{ColumnNote, NO_ZONE};
use xorcast_schedule::ResultColumns;

fn is_instant(column: &str) -> bool {
    plain(column).ends_with(" TIMESTAMPTZ")
}

fn is_made_of_dates(column: &str) -> bool {
    ColumnNote::split(column).1 == Some(ColumnNote::MadeOfDates)
}

/// Whether its note says in which zone its times are read.
fn is_zoned(column: &str) -> bool {
    is_instant(column) || is_made_of_dates(column)
}

pub(super) fn has_zones(columns: &[String]) -> bool {
    columns.iter().any(|it| is_zoned(it))
}

pub(super) fn plain(column: &str) -> &str {
    ColumnNote::split(column).0
}

fn in_no_zone(column: &str) -> String {
    ColumnNote::Zone(NO_ZONE.into()).put_on(column)
}

/// Instants have no one zone if a kept result has times of another zone there. As in a `UNION`, a mixture with other
/// times is not made of dates. `None` if its columns are not known.
pub(super) fn allow_for(columns: &mut [String], earlier: Option<&[String]>) {
    let as_time = |column: &str| plain(column).trim_end_matches("TZ").to_lowercase();
    let zone = |column: &str| ColumnNote::split(column).1;
    for column in columns.iter_mut().filter(|it| is_zoned(it)) {
        let differs = |other: &String| as_time(other) == as_time(column) && zone(other) != zone(column);
        if earlier.is_none_or(|all| all.iter().any(differs)) {
            *column = if is_instant(column) { in_no_zone(column) } else { plain(column).to_owned() };
        }
    }
}

/// A roll-up keeps the zones, on which its results depend. Roundings matter only to its readers.
pub(super) fn to_keep(mut tables: ResultColumns) -> ResultColumns {
    tables.values_mut().flatten().filter(|it| !is_zoned(it)).for_each(|it| *it = plain(it).to_owned());
    tables
}

/// A roll-up's own columns, with the roundings that the schedule below has now.
pub(super) fn with_roundings(kept: &[String], present: &[String]) -> Vec<String> {
    let noted = |column| present.iter().find(|it| !is_zoned(it) && plain(it) == column).unwrap_or(column).clone();
    kept.iter().map(noted).collect()
}

/// Every form in which a roll-up may have been given these columns. One that an earlier release set knows no zones, and
/// stands in the way only of a change of zone.
pub(super) fn forms_for_readers(columns: &[String], before: &[String]) -> Vec<String> {
    let forms = |column: &String| match is_instant(column) {
        true if before.contains(column) => vec![column.clone(), in_no_zone(column), plain(column).to_owned()],
        true => vec![column.clone(), in_no_zone(column)],
        false if is_made_of_dates(column) => vec![column.clone(), plain(column).to_owned()],
        false => vec![plain(column).to_owned()],
    };
    columns.iter().flat_map(forms).collect()
}

/// A table whose instants a roll-up reads in UTC, as earlier releases did, though they have a zone.
pub(super) fn read_without_zones<'a>(of: &'a RankedSchedule, present: &ResultColumns) -> Option<&'a String> {
    let has_zone = |it: &&String| is_instant(it) && plain(it) != *it;
    let lacks_one = |(table, kept): &(&String, &Vec<String>)| {
        present.get(*table).into_iter().flatten().filter(has_zone).any(|it| kept.iter().any(|kept| kept == plain(it)))
    };
    of.reach.results.iter().find(lacks_one).map(|(table, _)| table)
}
