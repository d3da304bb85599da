//! Collects rows to be cut. Names become numbers batch by batch, so their text never leaves the processor's cache.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use xorcast_model::engine::Result;

use crate::arrays::Rows;
use crate::lane::{Kind, Lane};
use crate::packed::Packed;
use crate::series::Sample;
use crate::templates::Templates;

pub struct Intake {
    lanes: Vec<Lane<Packed>>,
    len: usize,
    /// For each column, the templates that its lane is numbered by.
    templates: Vec<Option<Templates>>,
    /// What the rows would take as text.
    bytes: usize,
    batch: Rows,
}

impl Intake {
    pub fn new(kinds: &[Kind]) -> Self {
        let templates = kinds.iter().map(|&kind| (kind == Kind::Bytes).then(Templates::default)).collect();
        Self {
            lanes: kinds.iter().map(|_| Lane::empty()).collect(),
            len: 0,
            templates,
            bytes: 0,
            batch: Rows::new(kinds.len()),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What the rows take as they are.
    pub fn packed_bytes(&self) -> usize {
        self.lanes
            .iter()
            .map(|lane| lane.values.bytes() + lane.high.bytes() + 4 * lane.nulls.len() + lane.bytes.len())
            .sum()
    }

    /// Whether the rows look like series in time. Others are unpacked to be stored.
    pub fn has_series(&self, kinds: &[Kind]) -> bool {
        let stored =
            kinds.iter().zip(&self.templates).map(|(&kind, it)| if it.is_some() { Kind::Integer } else { kind });
        let sample = Sample::new(&self.lanes, kinds, stored, self.len);
        sample.time.is_some() && !sample.series().columns.is_empty()
    }

    pub fn append(&mut self, schema: &Schema, batch: &RecordBatch) -> Result<()> {
        self.batch.clear();
        self.batch.append(schema, batch)?;
        let columns = self.lanes.iter_mut().zip(&mut self.templates);
        for ((lane, templates), new) in columns.zip(&mut self.batch.lanes) {
            if let Some(old) = templates.take() {
                // A further template would change the earlier numbers.
                let widened = old.clone().widen(new).filter(|(wider, _)| self.len == 0 || *wider == old);
                if let Some((wider, mut numbers)) = widened {
                    lane.append_lane(&mut numbers);
                    *templates = Some(wider);
                    continue;
                }
                *lane = Lane::pack(rendered(&old, std::mem::replace(lane, Lane::empty()).unpack()));
            }
            lane.append_lane(new);
        }
        self.len += self.batch.len;
        self.bytes += self.batch.memory_bytes();
        Ok(())
    }

    /// With the number of rows.
    pub fn into_numbered(self) -> (Vec<Lane<Packed>>, Vec<Option<Templates>>, usize) {
        (self.lanes, self.templates, self.len)
    }
}

fn rendered(templates: &Templates, numbers: Lane) -> Lane {
    let mut names = Lane::default();
    templates.render(&numbers, 0..numbers.len(), &mut names).expect("the templates gave these numbers");
    names
}
