//! A correction replaces its whole row, so one with a misspelt name would empty a value. But a sender may also bring
//! fields that the table lacks, and leave others out. Only a row that does both, and may be a correction, is in doubt.

use std::ops::Range;

use crate::definition::match_key;
use crate::{Table, excerpt};

/// A count of revisions begins at 0 or 1. A larger number is a time or a serial, which first readings have too.
const LATER_REVISIONS: Range<f64> = 2.0..100.0;
const NAME_BYTES_MAX: usize = 64;

impl Table {
    /// The readings that a name which the table lacks may be meant for.
    pub(super) fn lookalikes(&self, name: &str) -> Vec<usize> {
        let (schema, name) = (self.schema(), match_key(name));
        let readings = (0..schema.fields().len()).filter(|&it| self.is_reading(it) && name.len() <= NAME_BYTES_MAX);
        readings.filter(|&it| are_alike(&name, &match_key(schema.field(it).name()))).collect()
    }

    /// For a row with a name that the table lacks: why it is bad. It does not name the columns `unnamed`.
    pub(super) fn misspelt_correction(
        &self,
        version: &str,
        mut unnamed: impl Iterator<Item = usize>,
        is_lookalike: impl Fn(usize) -> bool,
    ) -> Option<String> {
        let number = version.trim_matches(['"', ' ']).parse::<f64>().ok();
        if version.is_empty() || number == Some(0.0) {
            return None;
        }
        let is_revision = number.is_some_and(|it| LATER_REVISIONS.contains(&it));
        let column = unnamed.find(|&it| self.is_reading(it) && (is_revision || is_lookalike(it)))?;
        Some(format!(
            "it has a name that the table lacks, and as a correction it would empty {}; mend that name, leave it out, \
             or add it to the table",
            excerpt(self.schema().field(column).name().as_bytes())
        ))
    }
}

fn are_alike(name: &str, column: &str) -> bool {
    let (short, long) = if name.len() < column.len() { (name, column) } else { (column, name) };
    let slips_max = if short.len() < 5 { 1 } else { 2 };
    (short.len() > 1 && (long.starts_with(short) || long.ends_with(short)))
        || (long.len() > 1 && long.len() - short.len() <= slips_max && strsim::osa_distance(short, long) <= slips_max)
}
