//! Splitters from a few chunks of a result, for a sort that has no stage to sample it.

use bytes::Bytes;
use itertools::Itertools;
use xorcast_codec::ChunkWriter;
use xorcast_model::engine::{Resources, Result};

use super::map::over_chunks;
use super::rank::{self, SPLITTERS, Sampler};
use super::token::KeyBytes;
use super::{Limits, execute};
use crate::cut::{InputSpec, Tokens};
use crate::error::failed;

/// The ranges then get nearly equal numbers of them, even if some are dropped as equal.
const SPLITTERS_PER_PART: usize = 4;

pub fn splitters(input: &InputSpec, sample: &[Bytes], parts: usize, resources: &Resources) -> Result<Vec<Bytes>> {
    let order = if let Tokens::Rank(order) = &input.tokens { &order[..] } else { &[] };
    let key: Vec<_> = order.chunks(1).map(|it| KeyBytes::new(it, input.map.schema())).try_collect().map_err(failed)?;
    let (mut sampler, mut samples) = (Sampler::of_all_rows(&key), Vec::new());
    let mut take = |batch| sampler.sample(&batch).map(|keys| samples.push(keys));
    execute(over_chunks(&input.map, sample)?, Limits::of(resources), &mut take)?;
    let chosen = rank::choose(Box::new(samples.into_iter().map(Ok)), parts * SPLITTERS_PER_PART)?;
    let (mut writer, mut chunks) = (ChunkWriter::new(SPLITTERS.clone()), Vec::new());
    let mut keep = |chunk| {
        chunks.push(chunk);
        Ok(())
    };
    writer.push(&chosen, &mut keep)?;
    writer.finish(&mut keep)?;
    Ok(chunks)
}
