//! At the close a segment waits for no leader. Once it has heard a file from each of its boxes, it cuts those into its last
//! layer, takes in the other segments' last layers, and reduces. That overlaps slower segments, the pin and any election.
//!
//! Nor does it wait long for its last few boxes, since every other segment waits for it. Their files become a small layer of the job.
//!
//! A segment whose files come far slower than its air would bring them is *late*. All its boxes lag then, so it pings none of them,
//! and it waits longer for the last: to serve every other segment twice would cost it more.
//! Meanwhile it takes in the others' layers.
//!
//! It is a guess at what the job will pin. Results go by their input, so a wrong guess costs only the time to add the difference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout, timeout_at};
use xorcast_coding::Layout;
use xorcast_model::{Digest, Keeper, NodeId, SegmentId, Shuffle, wire};
use xorcast_net::{Class, Link};
use xorcast_vault::Broadcast;

use super::exchange;
use super::state::Standing;
use crate::attempts::{Attempt, Race, delegation};
use crate::contents::Contents;
use crate::lag::rest_lag_from;
use crate::protocol::*;
use crate::worker::Shared;

/// An order says a little late when the close is.
const EARLINESS_MAX: Duration = Duration::from_millis(500);
/// A box that has delivered nothing for so long before the close is not waited for.
const SILENCE_MAX: Duration = Duration::from_secs(150);
/// For the last files, and then for the work on them.
const WAIT_MAX: Duration = Duration::from_secs(60);
const HEALTH_INTERVAL: Duration = Duration::from_millis(250);
/// Of so many boxes, one may lag.
const BOXES_PER_LAGGARD: usize = 8;
const LAGGARD_GRACE: Duration = Duration::from_millis(100);
/// Beyond their airtime, a sound segment needs less for its last files.
const PARSING_TIME_MAX: Duration = Duration::from_millis(300);
const LATENESS_MAX: Duration = Duration::from_secs(2);
/// So many members give the order, since any of them may fail at the close.
const CALLERS: usize = 3;
/// A file that two layers have left out was never listed.
const CUTS_SURVIVED_MAX: u8 = 1;
/// An origin hears its own file before it has sent it.
const BROADCAST_TIME_MAX: Duration = Duration::from_millis(1500);
const UNCUT_MAX: usize = 512;

/// What this box has overheard of its segment's input.
#[derive(Default)]
pub struct Hearing {
    closes_at: Option<Instant>,
    /// When each last delivered, and how many bytes.
    origins: BTreeMap<NodeId, (Instant, u64)>,
    /// With most of its last files.
    lateness: Duration,
    /// Those that the coordinator's last order had.
    segments: Vec<SegmentId>,
    /// Those that are in no layer, each with how many have been cut since.
    uncut: BTreeMap<Contents, (Entry, u8)>,
    /// The layers that were cut from what a neighbour had heard, and until when their files may still come.
    ahead: Option<(Vec<Contents>, Instant)>,
}

impl Hearing {
    pub fn expect_close(&mut self, time: Duration) {
        // The order that was quickest on its way says it best.
        self.closes_at = self.closes_at.into_iter().chain([Instant::now() + time]).min();
    }

    pub fn expect_segments(&mut self, segments: Vec<SegmentId>) {
        self.segments = segments;
    }

    pub fn segments(&self) -> &[SegmentId] {
        &self.segments
    }

    pub fn is_late(&self) -> bool {
        !self.lateness.is_zero()
    }

    /// What it has heard before tells a box whom to wait for. If that is nothing, it waits for all.
    fn expect_origins(&mut self, closes_at: Instant, neighbours: Vec<NodeId>) {
        if self.origins.values().all(|it| is_new(it.0, closes_at))
            && let Some(before) = closes_at.checked_sub(2 * EARLINESS_MAX)
        {
            neighbours.into_iter().for_each(|node| _ = self.origins.entry(node).or_insert((before, 0)));
        }
    }

    fn note_lateness(&mut self, link: &Link, closes_at: Instant) {
        let bytes = self.origins.values().filter(|it| is_new(it.0, closes_at)).map(|it| it.1).sum();
        let due = link.airtime(link.grid().segment_of(link.id()), bytes) + PARSING_TIME_MAX.mul_f64(link.slowness());
        self.lateness = closes_at.elapsed().saturating_sub(due).min(LATENESS_MAX);
    }

    pub fn is_open(&self) -> bool {
        self.closes_at.is_some_and(|at| Instant::now() + EARLINESS_MAX < at)
    }

    pub fn has_closed(&self) -> bool {
        self.closes_at.is_some() && !self.is_open()
    }

    pub fn note(&mut self, input: u16, &Broadcast { origin, object, .. }: &Broadcast<'_>) {
        self.origins.insert(origin, (Instant::now(), object.bytes));
        let mut entry = Entry { input, object: object.clone(), lacking: 0 };
        // A member that has not kept its part after all fetches it, as one that has lost it does.
        let placement = &mut entry.object.placement;
        placement.keepers = (0..).zip(&placement.cell.members).map(|(shard, &node)| Keeper { node, shard }).collect();
        // Only the listing names the keepers on other segments, so what needs them after one fault is left to the job.
        let has_one_copy = Layout::of(&placement.cell).is_none_or(|it| it.r() == 1);
        let needs_each_member = has_one_copy && (2..=usize::from(placement.k)).contains(&placement.keepers.len());
        if self.uncut.len() < UNCUT_MAX && !needs_each_member {
            self.uncut.insert(entry.contents(), (entry, 0));
        }
    }

    pub fn note_cut(&mut self, is_cut: impl Fn(u16, Digest) -> bool) {
        self.uncut.retain(|_, (entry, cuts)| {
            *cuts += 1;
            *cuts <= CUTS_SURVIVED_MAX && !is_cut(entry.input, entry.object.digest)
        });
    }

    pub fn note_ahead(&mut self, layers: Vec<Contents>) {
        self.ahead = Some((layers, Instant::now() + BROADCAST_TIME_MAX));
    }

    /// `None` unless the layer was cut ahead of the pin.
    pub fn is_awaited_until(&self, layer: Contents) -> Option<Instant> {
        self.ahead.as_ref().filter(|it| it.0.contains(&layer)).map(|it| it.1)
    }

    fn has_heard_all_but(&self, few: usize, closes_at: Instant, is_up: impl Fn(NodeId) -> bool) -> bool {
        let is_awaited = |&(&node, &(at, _)): &(&NodeId, &(Instant, u64))| {
            !is_new(at, closes_at) && at + SILENCE_MAX > closes_at && is_up(node)
        };
        self.origins.values().any(|it| is_new(it.0, closes_at)) && self.origins.iter().filter(is_awaited).count() <= few
    }
}

fn is_new(heard_at: Instant, closes_at: Instant) -> bool {
    heard_at + EARLINESS_MAX >= closes_at
}

pub async fn run(worker: Arc<Shared>, standing: Arc<Standing>) -> Option<()> {
    let (link, mut hearing) = (&worker.env.link, standing.hearing.subscribe());
    let closes_at = loop {
        let closes_at = hearing.wait_for(|it| it.closes_at.is_some()).await.ok()?.closes_at?;
        if timeout_at(closes_at, hearing.wait_for(|it| it.closes_at != Some(closes_at))).await.is_err() {
            break closes_at;
        }
    };
    let neighbours = worker.neighbours().ok()?;
    standing.hearing.send_modify(|it| it.expect_origins(closes_at, neighbours));
    let is_open = || standing.layerings.borrow().finality != Finality::Pinned && closes_at.elapsed() < WAIT_MAX;
    let until_heard = |few| {
        let mut hearing = hearing.clone();
        async move {
            while is_open() && !hearing.borrow_and_update().has_heard_all_but(few, closes_at, |node| link.is_up(node)) {
                drop(timeout(HEALTH_INTERVAL, hearing.changed()).await);
            }
        }
    };
    let (few, grace) = (hearing.borrow().origins.len() / BOXES_PER_LAGGARD, LAGGARD_GRACE.mul_f64(link.slowness()));
    until_heard(few).await;
    standing.hearing.send_modify(|it| it.note_lateness(link, closes_at));
    let lateness = hearing.borrow().lateness;
    if !lateness.is_zero() && is_open() && delegation(link, &worker.neighbours().ok()?).owner == link.id() {
        standing.planner.spawn(timeout(WAIT_MAX, import_meanwhile(worker.clone(), standing.clone())));
    }
    drop(timeout_at(rest_lag_from(closes_at, Instant::now(), grace + lateness), until_heard(0)).await);
    let delegates = delegation(link, &worker.neighbours().ok()?);
    (is_open() && delegates.neighbours.iter().take(CALLERS).any(|&it| it == link.id())).then_some(())?;
    let order = &order(&worker, &standing)?;
    let ask = |Attempt { node, .. }, _: &_| call(link, node, Class::Control, order);
    timeout(WAIT_MAX, Race::in_turn(link, vec![delegates], lateness.is_zero()).run(ask)).await.ok().map(drop)
}

/// The other segments' last layers are long there, and the air is idle.
async fn import_meanwhile(worker: Arc<Shared>, standing: Arc<Standing>) -> Option<Brought> {
    let wanted = standing.hearing.borrow().segments.iter().map(|&it| (it, None)).collect();
    let (task, crew) = (Task { is_urgent: true, ..task(&standing) }, standing.crew_of(worker.segment().ok()?)?);
    exchange::import(&worker, &standing, &task, crew, wanted).await.ok()
}

fn task(standing: &Standing) -> Task {
    let are_results_large = standing.notes.lock().are_results_large;
    Task {
        charter: standing.id,
        plan: standing.charter.standing.key,
        job: standing.id,
        reduce: if are_results_large { Reduce::Nothing } else { Reduce::Changed },
        is_round: false,
        is_background: false,
        is_urgent: !are_results_large,
    }
}

fn order(worker: &Shared, standing: &Standing) -> Option<Order> {
    let (own, known) = (worker.segment().ok()?, standing.layerings.borrow());
    let (base, _) = known.latest(own);
    let layers = known.own_layering(own, base)?;
    let cut = BTreeSet::from_iter(layers.iter().flat_map(|it| &it.objects).map(|&(input, it)| Contents::of(input, it)));
    let hearing = standing.hearing.borrow();
    let added = Manifest::from_iter(hearing.uncut.iter().filter(|it| !cut.contains(it.0)).map(|it| it.1.0.clone()));
    Some(Order {
        task: task(standing),
        input: Input::from([(own, base + added.iter().map(Entry::contents).sum())]),
        crew: standing.crew_of(own),
        listing: Some(Listing { base, added: wire::encode_compressed(&added) }),
        terms: Terms { shuffle: Shuffle::Coded, may_overhear: true, returned_bytes_max: 0, is_ahead: true },
        briefing: Briefing { notes: None, lasts: Duration::ZERO, closes_in: None, is_first: false, borrower: None },
    })
}
