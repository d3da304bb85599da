//! Decodes the codec's runs into frames.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use xorcast_codec::{Lane, RunSet};
use xorcast_model::engine::EngineError;

use super::expression::Shape;
use super::frame::{Column, Frame, Run};
use super::head::Head;
use crate::narrow;

/// The rows of a pipeline's leaf, still compressed.
pub struct Source {
    runs: RunSet,
    schema: SchemaRef,
    /// The leaf's columns, by their place in `schema`.
    columns: Vec<(usize, Shape)>,
}

impl Source {
    /// `constant` and `time` are those that `runs` were read with.
    pub fn new(
        runs: RunSet,
        schema: SchemaRef,
        projection: &[usize],
        constant: &[usize],
        time: Option<usize>,
    ) -> Result<Self> {
        let heads = runs.heads().columns();
        let shape = |column: usize| -> Result<Shape> {
            Ok(match constant.iter().position(|&other| other == column) {
                Some(place) => Shape::Head(Head::new(&heads[place])?),
                None if time == Some(column) => Shape::Time(Head::new(&heads[constant.len()])?),
                None => Shape::Unknown,
            })
        };
        let columns = projection.iter().map(|&column| shape(column).map(|shape| (column, shape))).try_collect()?;
        Ok(Self { runs, schema, columns })
    }

    pub(super) fn len(&self) -> usize {
        self.runs.len()
    }

    pub(super) fn rows(&self, run: u32) -> usize {
        self.runs.rows(run as usize)
    }

    pub(super) fn shapes(&self) -> Vec<Shape> {
        self.columns.iter().map(|(_, shape)| shape.clone()).collect()
    }

    pub(super) fn minutes(&self) -> Option<&Head> {
        self.columns.iter().find_map(|(_, shape)| if let Shape::Time(head) = shape { Some(&**head) } else { None })
    }

    pub(super) fn decode(&self, ids: &[u32]) -> Result<Frame> {
        let mut end = 0;
        let place = |&id: &u32| {
            end += self.rows(id) as u32;
            Run { id, end }
        };
        let runs = ids.iter().map(place).collect_vec();
        let mut lanes = vec![Lane::default(); self.schema.fields().len()];
        for (column, _) in self.columns.iter().filter(|(_, shape)| !matches!(shape, Shape::Head(_))) {
            lanes[*column].values.reserve(end as usize);
        }
        for &id in ids {
            self.runs.decode(id as usize, &mut lanes).map_err(external)?;
        }
        let column = |(column, shape): &(usize, Shape)| match shape {
            Shape::Head(head) => Ok(Column::Head(head.clone())),
            _ => {
                array_of(std::mem::take(&mut lanes[*column]), self.schema.field(*column).data_type()).map(Column::Rows)
            }
        };
        Ok(Frame { columns: self.columns.iter().map(column).try_collect()?, runs })
    }
}

fn array_of(lane: Lane, data_type: &DataType) -> Result<ArrayRef> {
    if !narrow::is_lossless(data_type) {
        return lane.to_array(data_type).map_err(external);
    }
    let nulls = (!lane.nulls.is_empty()).then(|| {
        let mut valid = BooleanBufferBuilder::new(lane.len());
        valid.append_n(lane.len(), true);
        lane.nulls.iter().for_each(|&row| valid.set_bit(row as usize, false));
        NullBuffer::new(valid.finish())
    });
    Ok(Arc::new(Int64Array::new(lane.values.into(), nulls)))
}

pub(super) fn external(error: EngineError) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
