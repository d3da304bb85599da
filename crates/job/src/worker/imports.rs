//! Rows cross once for each pair of cells. A few members pull them for all tasks of their cell, and multicast them there.
//!
//! A task takes another cell's rows from one import, whole, or else pulls them itself. So nothing here has to succeed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{Stream, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::timeout;
use xorcast_coding::Layout;
use xorcast_model::engine::TokenRange;
use xorcast_model::{Blob, Digest, NodeId, wire};
use xorcast_net::{Class, Link};
use xxhash_rust::xxh3::xxh3_64;

use super::Shared;
use super::gather::{Gatherer, Wanted};
use super::stage::StageState;
use crate::attempts::{Assignment, Attempt, Race, Tolerance, delegation};
use crate::batches::CellOutline;
use crate::protocol::*;

/// Imported rows take their new segment's air twice. That pays where a task's own pulls would bring less than this each.
const BYTES_PER_PULL_MAX: u64 = 1 << 10;
const FOREIGN_SHARE_GUESSED: f64 = 0.25;
/// A segment has a cell for each design that its input was placed with, so cells say little about a grid's width.
const SEGMENTS_MIN: usize = 3;
/// Every member may have to hold the rows of all tasks.
const FOREIGN_BYTES_MAX: u64 = 8 << 20;
const CELLS_PER_IMPORTER: usize = 8;
/// All members must have room for all importers' messages at once.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// For the members that have lost a frame, once most have all.
const REPAIR_WAIT_MAX: Duration = Duration::from_millis(30);
const TOLERANCE: Tolerance = Tolerance { factor: 3.0, grace: Duration::from_secs(1) };

/// What has been multicast in this box's cell.
#[derive(Default)]
pub struct Imports(Mutex<Vec<Arc<(Imported, Blob)>>>);

impl Imports {
    /// The streams for these tokens, by cell. It may block.
    pub fn streams(&self, stage: Digest, ranges: &[TokenRange]) -> Outcome<BTreeMap<u16, Bytes>> {
        let (all, name, mut found) = (self.0.lock().clone(), name_of(stage, ranges), BTreeMap::new());
        for (Imported { cells, tasks, lengths, .. }, streams) in all.iter().map(|it| &**it) {
            let Some(task) = tasks.iter().position(|it| *it == name) else { continue };
            let (streams, mut start) = (streams.read_all()?, 0);
            for (place, &length) in lengths.iter().enumerate() {
                let span = start..start + length as usize;
                start = span.end;
                if place % tasks.len() == task {
                    found.insert(cells[place / tasks.len()], streams.slice(span));
                }
            }
        }
        Ok(found)
    }

    pub fn forget(&self, id: WaveId) {
        self.0.lock().retain(|it| it.0.id != id);
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

fn name_of(stage: Digest, ranges: &[TokenRange]) -> [u8; 8] {
    xxh3_64(&wire::encode(&(stage, ranges))).to_le_bytes()
}

/// What tasks of these sizes take from other cells.
pub fn foreign_bytes(tasks: &[TaskOrder]) -> u64 {
    (tasks.iter().map(|task| task.bytes).fold(0, u64::saturating_add) as f64 * FOREIGN_SHARE_GUESSED) as u64
}

/// Whether so many tasks of one cell do better with imports than with pulls of their own.
fn pay(stage: &StageState, tasks: usize, foreign_bytes: u64, maps_once: bool) -> bool {
    let servers = |outline: &CellOutline| match maps_once {
        true => outline.cell.members.len(),
        false => outline.cell.members.len().div_ceil(Layout::of(&outline.cell).map_or(1, |it| it.r().into())),
    };
    let pulls = (tasks * stage.spec.cells.iter().map(servers).sum::<usize>()) as u64;
    let segments = stage.spec.cells.iter().map(|outline| stage.env.link.grid().segment_of(outline.node(0)));
    segments.unique().count() >= SEGMENTS_MIN
        && tasks > 1
        && foreign_bytes <= FOREIGN_BYTES_MAX.min(pulls * BYTES_PER_PULL_MAX)
}

pub fn pay_for_wave(stage: &StageState, order: &WaveOrder) -> bool {
    pay(stage, order.tasks.len(), foreign_bytes(&order.tasks), order.maps_once)
}

/// The delegate's part. It deals the request's cells among some members, and returns when they are through.
pub async fn arrange(stage: &StageState, members: &[NodeId], request: Import) {
    let link = &stage.env.link;
    let Assignment { mut neighbours, .. } = delegation(link, members);
    neighbours.retain(|&node| link.is_up(node));
    let importers = request.cells.len().div_ceil(CELLS_PER_IMPORTER).min(neighbours.len());
    let assignment = |&owner: &NodeId| Assignment { owner, neighbours: neighbours.clone(), bytes: 0 };
    let race = Race {
        link,
        assignments: neighbours[..importers].iter().map(assignment).collect(),
        has_stand_ins: true,
        tolerance: Some(TOLERANCE),
        pings: false,
        is_input_alike: true,
    };
    let ask = |Attempt { work, node }, _: &_| {
        let cells = request.cells.iter().copied().skip(work).step_by(importers).collect();
        let request = Import { cells, ..request.clone() };
        async move { call(link, node, Class::Control, &request).await }
    };
    drop(race.run(ask).await);
}

pub async fn import(worker: Arc<Shared>, request: Import) -> Outcome<()> {
    let (stage, link) = (worker.stage(request.stage).await?, &worker.env.link);
    let wanted = Wanted {
        stage: request.stage,
        usable: stage.spec.cells.iter().map(|cell| cell.members_where(|node| !link.is_avoided(node))).collect(),
        own_cell: None,
        maps_once: request.maps_once,
        ranges: request.tasks.concat(),
        parts: request.tasks.iter().map(|ranges| ranges.len() as u32).collect(),
        bytes: request.foreign_bytes / stage.spec.cells.len() as u64,
        is_urgent: false,
        cell_bytes: request.foreign_bytes,
    };
    let gatherer = Gatherer::new(&stage, &wanted);
    let pull = async |&cell: &u16| {
        let pages = gatherer.whole_cell(cell).await.ok()?;
        (pages.iter().map(Blob::len).sum::<usize>() <= MESSAGE_BYTES_MAX).then_some((cell, pages))
    };
    let mut pulled = Vec::from_iter(join_all(request.cells.iter().map(pull)).await.into_iter().flatten());
    while !pulled.is_empty() {
        let mut bytes = 0;
        let fits = |(_, pages): &&(u16, Vec<Blob>)| {
            bytes += pages.iter().map(Blob::len).sum::<usize>();
            bytes <= MESSAGE_BYTES_MAX
        };
        let (some, request) = (Vec::from_iter(pulled.drain(..pulled.iter().take_while(fits).count())), request.clone());
        let receivers = Vec::from_iter(request.receivers.iter().copied().filter(|&node| link.is_up(node)));
        let message = stage.env.cpu.brief(move || bundle(&request, some)).await?;
        stage.spawn(
            until_most_have(link, multicall(link, &receivers, Class::Plain, &message), receivers.len()).await.count(),
        );
    }
    Ok(())
}

/// Gives the replies that are still to come.
pub async fn until_most_have<S: Stream + Unpin>(link: &Link, mut replies: S, receivers: usize) -> S {
    link.unless_stalled(0, replies.by_ref().take(receivers / 2 + 1).count()).await;
    drop(timeout(REPAIR_WAIT_MAX, replies.by_ref().count()).await);
    replies
}

/// Joins pages that were pulled for several tasks at once. It may block.
pub fn by_task(pages: &[Blob], tasks: usize) -> Outcome<Vec<Vec<u8>>> {
    let mut by_task = vec![Vec::new(); tasks];
    for page in pages.iter().filter(|page| !page.is_empty()) {
        let parts: Vec<Bytes> = wire::decode(&page.read_all()?)?;
        if parts.len() != tasks {
            return Err(Failure::of_box("a page is for other tasks"));
        }
        by_task.iter_mut().zip(parts).for_each(|(stream, part)| stream.extend_from_slice(&part));
    }
    Ok(by_task)
}

/// It may block.
fn bundle(request: &Import, pulled: Vec<(u16, Vec<Blob>)>) -> Outcome<Imported> {
    let (mut cells, mut lengths, mut streams) = (Vec::new(), Vec::new(), Vec::new());
    for (cell, pages) in pulled {
        let by_task = by_task(&pages, request.tasks.len())?;
        cells.push(cell);
        lengths.extend(by_task.iter().map(|stream| stream.len() as u32));
        by_task.into_iter().for_each(|stream| streams.extend(stream));
    }
    let tasks = request.tasks.iter().map(|ranges| name_of(request.stage.key, ranges)).collect();
    Ok(Imported { stage: request.stage, id: request.id, cells, tasks, lengths, streams: streams.into() })
}

pub async fn receive(worker: Arc<Shared>, mut message: Imported) -> Outcome<()> {
    let stage = worker.stage(message.stage).await?;
    let bytes: usize = message.lengths.iter().map(|&length| length as usize).sum();
    if bytes != message.streams.len() || message.lengths.len() != message.cells.len() * message.tasks.len() {
        return Err(Failure::of_box("imported streams do not have their lengths"));
    }
    let (scratch, streams) = (stage.env.resources.scratch.clone(), std::mem::take(&mut message.streams));
    let streams = stage.env.cpu.brief(move || scratch.keep(streams)).await?;
    stage.imports.0.lock().push(Arc::new((message, streams)));
    Ok(())
}
