//! Sorts a stage's input into the cells that hold it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use xorcast_coding::CELL_MEMBERS_MAX;
use xorcast_model::engine::{Lender, Query, STAGE_SEMANTICS, StageInfo};
use xorcast_model::{Cell, Design, Digest, SegmentId, wire};
use xorcast_net::Link;

use crate::Env;
use crate::batches::{CellOutline, Dealing};
use crate::contents::Contents;
use crate::protocol::{Entry, Manifest, Side, StageSpec, StandingSpec, manifest_label};

#[derive(Clone)]
pub struct Outlined {
    key: Digest,
    pub job: Digest,
    /// A compressed [`StageSpec`].
    pub spec: Bytes,
    pub cells: Vec<CellOutline>,
    /// Compressed, one for each cell.
    pub manifests: Vec<Bytes>,
}

impl Outlined {
    pub fn key(&self) -> Digest {
        self.key
    }

    pub fn input_bytes(&self) -> u64 {
        self.cells.iter().map(|cell| cell.input_bytes).sum()
    }
}

/// What a stage runs, apart from its input.
#[derive(Clone, Copy)]
pub struct Work<'a> {
    pub job: Digest,
    pub query: &'a Query,
    pub lender: Option<&'a Lender>,
    pub info: &'a StageInfo,
    pub sides: &'a [Side],
    pub shunned: &'a BTreeSet<SegmentId>,
}

pub fn is_on(link: &Link, cell: &Cell, segments: &BTreeSet<SegmentId>) -> bool {
    let segment = || cell.members.iter().find_map(|&node| link.grid().segment_of(node));
    !segments.is_empty() && segment().is_some_and(|it| segments.contains(&it))
}

/// The input as the boxes hold it now. Copies in memory go with a restart, and as their window grows old.
pub async fn as_held(env: &Env, inputs: &Manifest) -> Manifest {
    let held = env.vault.as_held(inputs.iter().map(|entry| entry.object.clone()).collect()).await;
    inputs.iter().zip(held).map(|(entry, (object, lacking))| Entry { object, lacking, ..*entry }).collect()
}

pub fn outline(
    env: &Env,
    work: Work<'_>,
    inputs: &Manifest,
    standing: Option<StandingSpec>,
    dealing: Dealing,
) -> Outlined {
    let link = &env.link;
    let mut by_cell = BTreeMap::<Cell, Vec<&Entry>>::new();
    for entry in inputs {
        by_cell.entry(entry.object.placement.cell.clone()).or_default().push(entry);
    }
    if !by_cell
        .keys()
        .filter(|cell| !is_on(link, cell, work.shunned))
        .flat_map(|cell| &cell.members)
        .any(|&node| link.is_up(node))
    {
        by_cell.entry(guest_cell(link)).or_default();
    }
    let manifests: Vec<_> = by_cell.values().map(wire::encode_compressed).collect();
    let input = Digest::of(&wire::encode(&manifests));
    let labelled = |(cell, manifest)| Bytes::from([manifest_label(input, cell), manifest].concat());
    let manifests = (0..).zip(manifests).map(labelled).collect();
    let outline = |(cell, entries): (Cell, Vec<&Entry>)| {
        let kept = BTreeSet::from_iter(entries.iter().map(|entry| entry.held_mask())).into_iter().collect();
        let input_bytes = entries.iter().map(|entry| entry.object.bytes).sum();
        CellOutline { is_shunned: is_on(link, &cell, work.shunned), cell, dealing, kept, input_bytes }
    };
    let cells = by_cell.into_iter().map(outline).collect();
    let sides = Vec::from_iter(work.sides.iter().map(Side::digest));
    let contents: Contents = inputs.iter().map(Entry::contents).sum();
    let plan = (STAGE_SEMANTICS, env.engine.zone_rules(), work.query, work.lender, work.info);
    let spec = StageSpec {
        work: Digest::of(&wire::encode(&(work.job, plan, sides, contents, standing))),
        semantics: STAGE_SEMANTICS,
        zone_rules: env.engine.zone_rules().map(str::to_owned),
        job: work.job,
        shunned: work.shunned.clone(),
        is_background: env.cpu.is_background(),
        query: work.query.clone(),
        lender: work.lender.cloned(),
        info: work.info.clone(),
        sides: work.sides.to_vec(),
        cells,
        input,
        standing,
    };
    let encoded = wire::encode_compressed(&spec);
    Outlined { key: Digest::of(&encoded), job: work.job, spec: encoded, cells: spec.cells, manifests }
}

/// Boxes that hold nothing but can reduce, for when there is no input or all of its cells are down.
fn guest_cell(link: &Link) -> Cell {
    let grid = link.grid();
    let neighbours =
        grid.nodes().filter(|&node| grid.segment_of(node) == grid.segment_of(link.id()) && link.is_up(node));
    Cell { members: neighbours.take(CELL_MEMBERS_MAX).collect(), design: Design::Subsets { r: 1 } }
}
