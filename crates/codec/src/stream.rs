//! The wire format: the runs of some token ranges, as frames.

use std::any::Any;

use xorcast_model::engine::{Mapped, Result, TokenRange};

use crate::frame::{self, FRAME_RUNS_MAX};
use crate::lane::Lane;
use crate::layout::Layout;
use crate::map::MapOutput;
use crate::record::Record;

/// A reader holds one frame at a time. A frame ends at the run that takes it past this.
const FRAME_BYTES_MAX: usize = 128 << 10;
/// On disk, spans this close are read together.
const READ_GAP_BYTES_MAX: usize = 4 << 10;

/// Runs that can share frames.
struct Family<'a> {
    input: usize,
    layout: &'a Layout,
    records: Vec<Record<'a>>,
}

/// Appends the rows of `mapped`, which must be [`MapOutput`]s, whose tokens lie in the sorted and disjoint `ranges`.
/// It appends nothing if there are none. The bytes do not depend on the machine, or on where the blobs are kept.
pub fn write_stream(mapped: &[&dyn Mapped], ranges: &[TokenRange], out: &mut Vec<u8>) -> Result<()> {
    let outputs = mapped.iter().map(|&mapped| (mapped as &dyn Any).downcast_ref::<MapOutput>().expect("a MapOutput"));
    // All spans are found before any is read, so that the processor can overlap its cache misses.
    let mut spans = Vec::with_capacity(ranges.len());
    let mut from_disk = Vec::new();
    for output in outputs {
        let start = spans.len();
        let found = ranges.iter().map(|&range| (output, range, output.span(range), usize::MAX));
        spans.extend(found.filter(|(_, _, span, _)| !span.is_empty()));
        if output.records.in_memory().is_none() {
            for near in spans[start..].chunk_by_mut(|a, b| b.2.start <= a.2.end + READ_GAP_BYTES_MAX) {
                let whole = near[0].2.start..near[near.len() - 1].2.end;
                for (_, _, span, read) in near {
                    (*span, *read) = (span.start - whole.start..span.end - whole.start, from_disk.len());
                }
                from_disk.push(output.records.read(whole)?);
            }
        }
    }

    let mut families: Vec<Family<'_>> = Vec::new();
    let mut last: Option<(&Layout, usize)> = None;
    for (output, range, span, read) in &spans {
        let bytes = output.records.in_memory().unwrap_or_else(|| &from_disk[*read]);
        for record in
            Record::all(&bytes[span.clone()]).filter(|record| (range.first..=range.last).contains(&record.token))
        {
            let (input, layout) = (output.input, &output.layouts[record.layout]);
            let family = match last {
                Some((known, family)) if std::ptr::eq(known, layout) => family,
                _ => families.iter().position(|it| it.input == input && it.layout == layout).unwrap_or_else(|| {
                    families.push(Family { input, layout, records: Vec::with_capacity(4 * spans.len()) });
                    families.len() - 1
                }),
            };
            last = Some((layout, family));
            families[family].records.push(record);
        }
    }
    families.into_iter().for_each(|family| family.write(out));
    Ok(())
}

impl Family<'_> {
    fn write(mut self, out: &mut Vec<u8>) {
        // Side by side, the runs of one key write what they share once.
        self.records.sort_by_key(|record| record.token);
        let mut heads = Lane::many(self.layout.columns.len());
        let runs_max = self.records.len().min(FRAME_RUNS_MAX);
        self.layout.heads().for_each(|(index, _)| heads[index].values.reserve(runs_max));
        let (mut bodies, mut bytes) = (Vec::with_capacity(runs_max), 0);
        for (index, record) in self.records.iter().enumerate() {
            bodies.push(record.split(self.layout, &mut heads));
            bytes += record.head_and_body.len();
            if bodies.len() == FRAME_RUNS_MAX || bytes >= FRAME_BYTES_MAX || index + 1 == self.records.len() {
                frame::write(self.input, self.layout, &heads, bodies.iter().copied(), out);
                heads.iter_mut().for_each(Lane::clear);
                bodies.clear();
                bytes = 0;
            }
        }
    }
}
