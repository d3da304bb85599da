//! One stage, ready to run on this box.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use itertools::Itertools;
use xorcast_codec::{ChunkWriter, write_slots, write_stream};
use xorcast_model::Blob;
use xorcast_model::engine::{Mapped, Printer, Resources, Result, Sink, Slots, Source, Stage, TokenRange};
use xorcast_model::meter::metered;

use super::map::{Input, Parts};
use super::merge::Merger;
use super::rank::{self, SPLITTERS, Splitters};
use super::reduce::{Reducer, shuffled};
use super::{Limits, Sides, csv_rows, relabel, weigh_chunk};
use crate::cut::{Role, StageSpec};
use crate::error::failed;
use crate::leaf::stored_schema;
use crate::print::SqlPrinter;

/// A batch that has more groups than this share of its rows is sent as rows, which are far shorter than states.
const COMBINED_PERCENT_MAX: usize = 60;

pub struct SqlStage {
    inputs: Vec<Input>,
    /// The rows of the inputs that have no source.
    local: Parts,
    reducer: Reducer,
    role: Role,
    printer: Option<Arc<dyn Printer>>,
    result_schema: SchemaRef,
    /// The input after the only one can stand in for it.
    has_stand_in: bool,
    is_gathered: bool,
    resources: Resources,
}

/// Of the chunks that a stage gives, unless it writes the output.
fn result_schema(spec: &StageSpec) -> SchemaRef {
    if spec.role == Role::Samples { SPLITTERS.clone() } else { stored_schema(spec.reduce.schema()) }
}

impl SqlStage {
    pub fn new(spec: StageSpec, sides: &Sides, resources: &Resources) -> Result<Self> {
        let is_gathered = spec.is_gathered() || spec.role == Role::Samples;
        let splitters = match spec.role {
            Role::Writes { splitters, .. } => {
                Some(Arc::new(Splitters::read(&sides.chunks(&Source::Stage(splitters)).map_err(failed)?)?))
            }
            _ => None,
        };
        let result_schema = result_schema(&spec);
        let has_stand_in = spec.inputs.iter().any(|input| input.stands_in);
        let (mut inputs, mut local) = (Vec::new(), Parts::default());
        for (index, input) in spec.inputs.into_iter().enumerate() {
            let is_local = input.source.is_none();
            let input = Input::new(index, input, sides, splitters.clone()).map_err(failed)?;
            if is_local {
                local.outputs.extend(input.map(&[], Limits::of(resources), &resources.scratch)?.finish()?.outputs);
            }
            inputs.push(input);
        }
        let reducer = Reducer::new(sides.bind(spec.reduce).map_err(failed)?, &inputs);
        Ok(Self {
            inputs,
            local,
            reducer,
            role: spec.role,
            printer: SqlPrinter::of(spec.print, resources)?,
            result_schema,
            has_stand_in,
            is_gathered,
            resources: resources.clone(),
        })
    }
}

impl Stage for SqlStage {
    fn map(&self, input: usize, chunks: &[Bytes]) -> Result<Arc<dyn Mapped>> {
        let Resources { scratch, working_bytes_max, .. } = &self.resources;
        let map = |input: usize| {
            metered(*working_bytes_max, || self.inputs[input].map(chunks, Limits::of_map(&self.resources), scratch))
        };
        let parts = map(input)?;
        if self.has_stand_in && parts.percent_of_read() > COMBINED_PERCENT_MAX {
            drop(parts);
            return Ok(Arc::new(Parts { is_uncombined: true, ..map(input + 1)?.finish()? }));
        }
        Ok(Arc::new(parts.finish()?))
    }

    fn bytes_to_decode(&self, input: usize, chunks: &[Bytes]) -> Result<usize> {
        self.inputs[input].bytes_to_decode(chunks)
    }

    fn stream_slots(
        &self,
        mapped: &[&dyn Mapped],
        ranges: &[TokenRange],
        slots: Slots,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let parts = mapped.iter().flat_map(|mapped| Parts::of(*mapped).each()).collect_vec();
        let (Role::Combines(merge), 2..) = (&self.role, mapped.len()) else {
            return write_slots(&parts, ranges, slots, out);
        };
        let (rows, states): (Vec<_>, Vec<_>) = mapped.iter().map(|it| Parts::of(*it)).partition(|it| it.is_uncombined);
        write_slots(&rows.into_iter().flat_map(Parts::each).collect_vec(), ranges, slots, out)?;
        Merger { plan: merge, inputs: &self.inputs, scratch: &self.resources.scratch }
            .stream(&states, ranges, slots, out)
    }

    fn printer(&self) -> Option<Arc<dyn Printer>> {
        self.printer.clone()
    }

    fn weigh_result(&self, chunk: &Bytes) -> Result<u64> {
        weigh_chunk(&self.result_schema, chunk)
    }

    fn reduce(
        &self,
        ranges: &[TokenRange],
        mut streams: Vec<Blob>,
        cancelled: &AtomicBool,
        out: Sink<'_>,
    ) -> Result<u64> {
        let mut local = Vec::new();
        write_stream(&self.local.each().collect_vec(), ranges, &mut local)?;
        streams.push(self.resources.scratch.keep(local)?);
        streams.retain(|stream| !stream.is_empty());
        // An aggregate of no rows still has a row, and one task must give it.
        let has_work = if self.is_gathered { ranges.iter().any(|range| range.first == 0) } else { !streams.is_empty() };
        if !has_work {
            return Ok(0);
        }
        metered(self.resources.working_bytes_max, || match self.role {
            Role::Writes { columns, .. } => {
                let limits = Limits::of_task(&self.resources, cancelled);
                self.reducer
                    .run_sorted(&self.inputs, &streams, limits, &mut |batch| out(csv_rows(&batch, columns)?))?;
                Ok(0)
            }
            Role::Samples => {
                let mut writer = ChunkWriter::new(SPLITTERS.clone());
                writer.push(&rank::choose(shuffled(&self.inputs, 0, &streams).open(), rank::SPLITTERS_MAX)?, out)?;
                writer.finish(out).map(|()| 0)
            }
            Role::Rows | Role::Combines(_) => {
                let schema = &self.result_schema;
                let mut writer = ChunkWriter::for_result(schema.clone());
                let mut emit = |batch| writer.push(&relabel(&batch, schema)?, out);
                let conflicting_rows =
                    self.reducer.run(&self.inputs, &streams, &self.resources, cancelled, &mut emit)?;
                writer.finish(out).map(|()| conflicting_rows)
            }
        })
    }
}
