//! Collects rows to be cut. Names become numbers batch by batch, so their text never leaves the processor's cache.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use xorcast_model::engine::Result;

use crate::arrays::Rows;
use crate::lane::{Kind, Lane};
use crate::templates::Templates;

/// A lane that grows is copied, and room that is never written costs no memory.
const GROWTH: usize = 4;
const RESERVED_ROWS_MAX: usize = 1 << 20;

pub struct Intake {
    rows: Rows,
    /// For each column, the templates that its lane is numbered by.
    templates: Vec<Option<Templates>>,
    /// What the rows would take as text.
    bytes: usize,
    batch: Rows,
}

impl Intake {
    pub fn new(kinds: &[Kind]) -> Self {
        let templates = kinds.iter().map(|&kind| (kind == Kind::Bytes).then(Templates::default)).collect();
        Self { rows: Rows::new(kinds.len()), templates, bytes: 0, batch: Rows::new(kinds.len()) }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.len == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn append(&mut self, schema: &Schema, kinds: &[Kind], batch: &RecordBatch) -> Result<()> {
        self.batch.clear();
        self.batch.append(schema, batch)?;
        let (known, count) = (self.rows.len, self.batch.len);
        let columns = self.rows.lanes.iter_mut().zip(&mut self.templates);
        for (((lane, templates), new), &kind) in columns.zip(&self.batch.lanes).zip(kinds) {
            if lane.values.capacity() < known + count {
                lane.values.reserve(((GROWTH - 1) * known).min(RESERVED_ROWS_MAX.saturating_sub(known)).max(count));
            }
            if let Some(old) = templates.take() {
                // A further template would change the earlier numbers.
                *templates =
                    old.clone().widen(new).filter(|(wider, _)| known == 0 || *wider == old).map(|(wider, numbers)| {
                        lane.extend(Kind::Integer, &numbers, 0..count);
                        wider
                    });
                if templates.is_some() {
                    continue;
                }
                render(&old, lane);
            }
            lane.extend(kind, new, 0..count);
        }
        self.rows.len += count;
        self.bytes += self.batch.memory_bytes();
        Ok(())
    }

    pub fn into_numbered(self) -> (Rows, Vec<Option<Templates>>) {
        (self.rows, self.templates)
    }

    pub fn into_rows(mut self) -> Rows {
        for (lane, templates) in self.rows.lanes.iter_mut().zip(&self.templates) {
            templates.iter().for_each(|templates| render(templates, lane));
        }
        self.rows
    }
}

fn render(templates: &Templates, lane: &mut Lane) {
    let numbers = std::mem::take(lane);
    templates.render(&numbers, 0..numbers.len(), lane).expect("the templates gave these numbers");
}
