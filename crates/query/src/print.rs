//! Sorts and prints some of the last stage's results, and says where the order's first columns change.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use xorcast_codec::read_chunk;
use xorcast_model::Blob;
use xorcast_model::engine::{PieceSink, Printer, Resources, Result, Source};
use xorcast_model::meter::metered;

use crate::cut::PrintSpec;
use crate::error::failed;
use crate::leaf::stored_schema;
use crate::run::{self, KeyBytes, Limits, Lookups, Sides};

/// Every piece's key travels to the coordinator.
const KEY_BYTES_MAX: usize = 256;

pub struct SqlPrinter {
    spec: PrintSpec,
    schema: SchemaRef,
    key: KeyBytes,
    resources: Resources,
}

impl SqlPrinter {
    pub fn of(spec: Option<PrintSpec>, resources: &Resources) -> Result<Option<Arc<dyn Printer>>> {
        let Some(spec) = spec else { return Ok(None) };
        let key = KeyBytes::new(&spec.key, spec.sorted.schema()).map_err(failed)?;
        let schema = stored_schema(spec.sorted.schema());
        Ok(Some(Arc::new(Self { spec, schema, key, resources: resources.clone() })))
    }
}

impl Printer for SqlPrinter {
    fn has_few_keys(&self, chunks: &[Blob], keys_max: usize) -> Result<bool> {
        let (mut keys, all) = (HashSet::<Box<[u8]>>::new(), (0..self.schema.fields().len()).collect_vec());
        for chunk in chunks {
            for key in self.key.of(&read_chunk(&self.schema, &chunk.read_all()?, &all)?)?.iter().dedup() {
                keys.insert(key.data().into());
                if keys.len() > keys_max || key.data().len() > KEY_BYTES_MAX {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn print(&self, chunks: Vec<Blob>, cancelled: &AtomicBool, out: PieceSink<'_>) -> Result<()> {
        let (resources, lookups) = (&self.resources, Lookups::default());
        let sides = Sides::new(&[Source::Stage(self.spec.stage)], vec![chunks], resources, &lookups);
        metered(resources.working_bytes_max, || {
            let plan = sides.bind_all(self.spec.sorted.clone()).map_err(failed)?;
            run::execute(plan, Limits::of_task(resources, cancelled), &mut |batch| {
                let mut start = 0;
                for (rows, key) in self.key.of(&batch)?.iter().dedup_with_count() {
                    out(key.data(), &run::csv_rows(&batch.slice(start, rows), self.spec.columns)?)?;
                    start += rows;
                }
                Ok(())
            })
        })
    }
}
