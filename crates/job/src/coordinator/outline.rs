//! Sorts a stage's input into the cells that hold it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use xorcast_coding::CELL_MEMBERS_MAX;
use xorcast_model::engine::{STAGE_SEMANTICS, StageInfo};
use xorcast_model::{Cell, Design, Digest, wire};
use xorcast_net::Link;

use crate::batches::CellOutline;
use crate::protocol::{Manifest, StageSpec};
use crate::{Env, JobSpec};

#[derive(Clone)]
pub struct Outlined {
    /// A compressed [`StageSpec`].
    pub spec: Bytes,
    pub cells: Vec<CellOutline>,
    /// Compressed, one for each cell.
    pub manifests: Vec<Bytes>,
}

pub fn outline(env: &Env, job: &JobSpec, info: &StageInfo, sides: Vec<Vec<Bytes>>, inputs: Manifest) -> Outlined {
    let link = &env.link;
    let mut by_cell = BTreeMap::<Cell, Manifest>::new();
    for (input, object) in inputs {
        by_cell.entry(object.placement.cell.clone()).or_default().push((input, object));
    }
    if !by_cell.keys().flat_map(|cell| &cell.members).any(|&node| link.is_up(node)) {
        by_cell.entry(guest_cell(link)).or_default();
    }
    let manifests: Vec<_> = by_cell.values().map(wire::encode_compressed).collect();
    let outline = |((cell, objects), manifest): ((Cell, Manifest), &Bytes)| {
        let kept: BTreeSet<_> = objects.iter().map(|(_, object)| object.placement.kept_mask()).collect();
        let input_bytes = objects.iter().map(|(_, object)| object.bytes).sum();
        CellOutline { cell, kept: kept.into_iter().collect(), manifest: Digest::of(manifest), input_bytes }
    };
    let cells = by_cell.into_iter().zip(&manifests).map(outline).collect();
    let spec = StageSpec {
        semantics: STAGE_SEMANTICS,
        zone_rules: env.engine.zone_rules().map(str::to_owned),
        job: job.key,
        is_background: env.cpu.is_background(),
        query: job.query.clone(),
        info: info.clone(),
        sides,
        cells,
    };
    Outlined { spec: wire::encode_compressed(&spec), cells: spec.cells, manifests }
}

/// Boxes that hold nothing but can reduce, for when there is no input or all of its cells are down.
fn guest_cell(link: &Link) -> Cell {
    let grid = link.grid();
    let neighbours =
        grid.nodes().filter(|&node| grid.segment_of(node) == grid.segment_of(link.id()) && link.is_up(node));
    Cell { members: neighbours.take(CELL_MEMBERS_MAX).collect(), design: Design::Subsets { r: 1 } }
}
