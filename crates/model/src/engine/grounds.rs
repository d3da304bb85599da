//! What the answer of a query rests on. A warning is cleared only if all of that is known.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{OutputFormat, Plan, Query, QueryTable, Result};
use crate::Window;

/// By table, every time that its rows may have or should have, in seconds since 1970.
pub type Times = BTreeMap<String, Vec<i64>>;

/// What a table's rows of one time are to a query. Most comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// They can make no difference.
    Unused,
    /// It tests their `missing_share`, and pools what passes with other times. So it is made to do without any one.
    Sifted,
    Used,
}

pub trait Examiner: Send + Sync {
    /// One for each of `times`. What it does not understand is needed.
    fn needs(&self, query: &Query, times: &Times) -> Result<BTreeMap<String, Vec<Need>>>;

    /// Whether it reads no `missing_share`, or provides for one that is NULL and keeps that row.
    fn does_without_shares(&self, query: &Query, times: &Times) -> Result<bool>;

    /// The first of these columns of a table of results that this output lacks. To a query it is NULL there.
    fn lacking_column(
        &self,
        table: &QueryTable,
        columns: &[usize],
        format: OutputFormat,
        output: Bytes,
    ) -> Result<Option<String>>;

    /// Gives each value of the column `key` for which the query's tests of readings come to true or false. It lacks those
    /// that a join drops, and those whose tests are NULL in any row. It refuses a join that could drop just some of a key's rows.
    fn plan_decided_keys(&self, query: &Query, key: &str) -> Result<Arc<dyn Plan>>;

    /// For each lookup table with dates, SQL whose column `switched` has the keys of the rows that begin or end within `span`.
    /// It is NULL if the table has no such column. `None` if meters may also move at other times than those dates.
    fn switches_sql(&self, query: &Query, key: &str, span: Range<Window>) -> Result<Option<Vec<String>>>;

    /// SQL for the times at which a table has all the values that the query reads. Any further columns name a series, such
    /// as a weather station. `None` if the table has no times, or the query does not read it.
    fn census_sql(&self, query: &Query, table: &str) -> Result<Option<String>>;
}
