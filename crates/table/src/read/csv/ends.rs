//! Refuses a file that looks cut short, or whose last row is no row. Each part of a joined file has a last row too.

use itertools::Itertools;

use super::CsvFile;
use crate::Table;
use crate::read::rows::Span;
use crate::read::{Fault, ending};

const CUT: &str = "the file stops in the middle of a line, so it looks cut short; if it is whole, end that line";
const TRUST: &str = ", or declare trust_last_line = true";

impl Table {
    /// For lines that another protocol cuts, if the last one has no end. It is given the last cell of each.
    pub fn check_open_last_line(&self, last_column: &[&[u8]]) -> Result<(), String> {
        match ending::looks_cut(last_column, true) {
            _ if self.options.requires_line_end => Err(CUT.into()),
            true if !self.options.trusts_last_line => Err(format!("{CUT}{TRUST}")),
            _ => Ok(()),
        }
    }
}

pub struct OddEnding {
    fault: Fault,
    /// It is odd only if a header follows.
    may_be_title: bool,
}

impl CsvFile {
    /// For the block's rows. `is_last` says that the file ends with them.
    pub(super) fn check_ends(&mut self, is_last: bool) -> Result<(), Fault> {
        if is_last {
            self.check_last_line()?;
        }
        let (part_ends, mut before) = (std::mem::take(&mut self.sieve.part_ends), self.odd_ending.take());
        let mut odd_ending =
            |end| if end == 0 || self.gives_any_last_row { before.take() } else { self.odd_ending(end, &part_ends) };
        if let Some(odd) = part_ends.iter().dedup().find_map(|&end| odd_ending(end)) {
            return Err(odd.fault);
        }
        match odd_ending(self.cells.len()) {
            Some(odd) if is_last && !odd.may_be_title => return Err(odd.fault),
            odd => self.odd_ending = odd,
        }
        Ok(())
    }

    fn check_last_line(&mut self) -> Result<(), Fault> {
        let (text, width) = (&self.text, self.header.keys.len());
        if !text.is_end_added {
            return Ok(());
        }
        let last_line = text.line_at(text.bytes.len().saturating_sub(1) as u32);
        if self.options.requires_line_end {
            return Err(Fault::at(last_line, CUT));
        }
        let last_row = &self.cells[self.cells.len().saturating_sub(width)..];
        let last = self.sieve.row_width().map_or(width, |cells| cells.min(width)) - 1;
        let Some(last_cell) = last_row.get(last).filter(|span| span.end as usize + 1 == text.bytes.len()) else {
            return Ok(());
        };
        if self.options.trusts_last_line || self.is_compressed {
            return Ok(());
        }
        let is_padded = last > 0 && last_row[last - 1].end == last_cell.start;
        let is_read = self.header.origins.iter().any(|origin| origin.positions().contains(&last));
        if (is_padded && self.options.short_rows.is_some())
            || ending::looks_cut(&self.column(&self.cells, last).iter().collect_vec(), is_read)
        {
            let cures = format!("{TRUST}{}", self.footer_advice(last_row));
            return Err(Fault::at(last_line, format!("{CUT}{cures}")));
        }
        let is_closed = crate::read::rows::between_quotes(last_cell.of(&text.bytes)).is_some();
        self.open_last_line = (is_read && !is_closed).then_some(last_line);
        Ok(())
    }

    pub(super) fn has_time(&self, row: &[Span]) -> bool {
        let columns = self.assembler.columns().zip(&self.header.origins);
        let mut times =
            columns.filter(|((field, _), _)| field.data_type().is_temporal()).flat_map(|it| it.1.positions());
        times.any(|position| !crate::read::rows::content(row[position].of(&self.text.bytes)).is_empty())
    }

    /// Judges the row whose cells end at `end`, as the last of its part.
    fn odd_ending(&self, end: usize, part_ends: &[usize]) -> Option<OddEnding> {
        let (text, width, cells) = (&self.text.bytes, self.header.keys.len(), &self.cells[..end]);
        let odd = |first_cell: Span, problem: &str, may_be_title| {
            let cure = self.skipping_advice(first_cell);
            Some(OddEnding {
                fault: Fault::at(self.text.line_at(first_cell.start), format!("{problem}{cure}")),
                may_be_title,
            })
        };
        let last_row = &cells[end - width..];
        // A word that is also in a row that ends no part is a name.
        let is_channel = |&(row, place): &(usize, usize)| {
            let word = ending::label(cells[row * width + place].of(text));
            let namesakes =
                self.column(&self.cells, place).iter().positions(|it| ending::label(it).eq_ignore_ascii_case(word));
            let ends_part = |other: usize| {
                let at = other * width + (end - row * width);
                at == self.cells.len() || part_ends.contains(&at)
            };
            !namesakes.into_iter().all(ends_part)
        };
        if let Some((row, _)) = ending::totals(text, cells, width).into_iter().rfind(|it| !is_channel(it)) {
            return odd(cells[row * width], "the last row looks like a total, which would be counted twice", false);
        }
        let start = part_ends.iter().rfind(|&&start| start < end).map_or(0, |&start| start);
        // A total that has a time of its own is a channel's reading.
        let total = ending::total_above_summaries(text, &cells[start..], width);
        if let Some(row) = total.map(|row| &cells[start + row * width..][..width]).filter(|row| !self.has_time(row)) {
            return odd(row[0], "it looks like a total, which would be counted twice", false);
        }
        let prose = &cells[end - width * ending::prose_rows(text, &cells[start..], width)..];
        if let Some(&first_cell) = prose.first().filter(|cell| self.follows_blank_line(**cell)) {
            return odd(first_cell, "it stands apart and has only words, which would be counted as a row", false);
        }
        if self.sieve.has_padded_titles() && self.convert(last_row).is_ok() && !self.may_be_row(last_row) {
            return odd(last_row[0], "it may be the title of the next part, or a row without a reading", true);
        }
        None
    }
}
