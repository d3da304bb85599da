//! Pulls a task's rows from the boxes that have them.
//!
//! Every batch is counted once by construction. A set of batches is split among servers. Each part then comes either
//! from its server, whole, or from a fresh split of that same part. What a failed or overtaken server had sent is dropped.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, OptionFuture, pending, select, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use xorcast_coding::Mask;
use xorcast_model::engine::{Slots, TokenRange};
use xorcast_model::{Blob, JobError, NodeId};
use xorcast_net::Class;

use super::seal::Seal;
use super::stage::StageState;
use super::window::{PULLS_MAX, PULLS_MIN};
use crate::batches::{Servers, rendezvous};
use crate::protocol::*;

/// When none of a task's pulls has moved for this long, another holder is asked too. It doubles with each one asked.
const PATIENCE: Duration = Duration::from_millis(500);
/// On a busy segment it is longer: so many times what recent pulls took.
const USUAL_TIMES_WAITED: u32 = 3;
/// More pulls than this share the air, and all end late together. Asking for them twice would only add to the crowd.
const LAGGING_PULLS_MAX: usize = 5;
/// Or than one for this many pages that have come, as a task with many small pulls meets more faulty boxes.
const PAGES_PER_LAGGING_PULL: usize = 10;
const CROWDED_PATIENCE_FACTOR: u32 = 16;
/// Rebuilding from shards takes longer, and asking twice doubles its airtime. This is for one member's share of the
/// batches. Where files were placed while boxes were away, most members are the last holder of a batch or two.
const PATIENCE_BEFORE_REBUILDING: Duration = Duration::from_secs(4);
/// Enough for one round trip to ask some twenty cells, so that all stragglers are found at the same time.
const URGENT_PULLS_MAX: usize = 160;
const COUNT_INTERVAL: Duration = Duration::from_millis(15);
/// The air that a cell's pings take in a tenth of a second, if all its tasks watch their last servers, and the most that may be.
const PINGS_BYTES: u64 = 125 << 10;
const PINGS_AIRTIME_MAX: Duration = Duration::from_millis(10);
/// As much goes out as comes in, and there are headers.
const AIRTIME_PER_PULLED_BYTE: f64 = 2.5;
const SERVERS_TRIED_MAX: usize = 40;
const SERVERS_TRIED_BEFORE_INSISTING: usize = 3;
/// A segment that comes and goes more often is no quicker than a rebuild.
const RETURNS_MAX: u8 = 2;

/// What a task wants of every batch, and whom to ask.
#[derive(Clone)]
pub struct Wanted {
    pub stage: StageRef,
    /// For each cell, the members that are up and keeping pace.
    pub usable: Vec<Mask>,
    pub own_cell: Option<u16>,
    pub maps_once: bool,
    pub ranges: Vec<TokenRange>,
    /// As in [`Pull`].
    pub parts: Vec<u32>,
    /// An estimate.
    pub bytes: u64,
    /// Its pulls are small and a result waits for them, so another box is asked as soon as one straggles.
    pub is_urgent: bool,
    /// An estimate of what its whole cell pulls at the same time.
    pub cell_bytes: u64,
}

impl Wanted {
    pub fn of(order: &WaveOrder, task: &TaskOrder) -> Self {
        let WaveOrder { stage, maps_once, .. } = *order;
        let (usable, own_cell, ranges) = (order.usable.clone(), Some(order.cell), task.ranges.clone());
        Self {
            stage,
            usable,
            own_cell,
            maps_once,
            ranges,
            parts: Vec::new(),
            bytes: task.bytes,
            is_urgent: false,
            cell_bytes: 0,
        }
    }

    fn is_large(&self) -> bool {
        self.bytes > SCHEDULED_TASK_BYTES_MAX
    }
}

/// What has become of the pulls of some batches so far.
#[derive(Default)]
struct Tries {
    servers: Vec<NodeId>,
    /// How often their segment has come back.
    returns: u8,
}

pub struct Gatherer<'a> {
    stage: &'a StageState,
    pub wanted: &'a Wanted,
    permits: Semaphore,
    /// When the last page came, and how many have.
    progress: Mutex<(Instant, usize)>,
    permits_max: usize,
    began: Instant,
    slots_seen: AtomicU32,
}

impl<'a> Gatherer<'a> {
    pub fn new(stage: &'a StageState, wanted: &'a Wanted) -> Self {
        let permits_max = if wanted.is_large() {
            PULLS_MIN
        } else if wanted.is_urgent {
            URGENT_PULLS_MAX
        } else {
            PULLS_MAX
        };
        Self {
            stage,
            wanted,
            permits: Semaphore::new(permits_max),
            progress: Mutex::new((Instant::now(), 0)),
            permits_max,
            began: Instant::now(),
            slots_seen: AtomicU32::new(0),
        }
    }

    pub async fn whole_cell(&self, cell: u16) -> Outcome<Vec<Blob>> {
        self.gather(cell, self.stage.batches(cell).all().collect(), Tries::default()).await
    }

    pub async fn batches(&self, cell: u16, batches: Vec<u32>) -> Outcome<Vec<Blob>> {
        self.gather(cell, batches, Tries::default()).await
    }

    /// Batches that this box holds.
    pub async fn held(&self, cell: u16, batches: Vec<u32>) -> Outcome<Vec<Blob>> {
        self.pull(self.stage.env.link.id(), cell, Selection::List(batches), true).await
    }

    /// What has been pulled has no rows in the others, of any token.
    pub fn slots_seen(&self) -> Slots {
        self.slots_seen.load(Relaxed)
    }

    async fn keep(&self, cell: u16, number: u32, sealed: Bytes) -> Outcome<Blob> {
        let (seal, scratch) =
            (Seal::new(self.stage.key, cell, &self.wanted.ranges), self.stage.env.resources.scratch.clone());
        let keep = move || match seal.open(number, &sealed) {
            Some(stream) => Ok(scratch.keep(sealed.slice_ref(stream))?),
            None => Err(Failure::of_box("a pulled stream fails its digest")),
        };
        self.stage.env.cpu.brief(keep).await
    }

    /// Holders that have stalled together were not at fault. And to go on rebuilding their batches would keep them down.
    async fn gather(&self, cell: u16, batches: Vec<u32>, tries: Tries) -> Outcome<Vec<Blob>> {
        let (link, outline) = (&self.stage.env.link, self.stage.outline(cell));
        let may_return = |&it: &_| tries.returns < RETURNS_MAX && !outline.is_shunned && link.is_dark(it);
        let Some(segment) = link.grid().segment_of(outline.node(0)).filter(may_return) else {
            return self.ask_servers(cell, batches, tries).await;
        };
        let afresh = Tries { servers: Vec::new(), returns: tries.returns + 1 };
        let rebuilding = async {
            link.outwait_stall(segment).await;
            self.ask_servers(cell, batches.clone(), tries).await
        };
        tokio::select! { biased;
            () = link.until_back(segment) => {}
            outcome = rebuilding => return outcome,
        }
        self.ask_servers(cell, batches, afresh).await
    }

    fn ask_servers(&self, cell: u16, batches: Vec<u32>, tries: Tries) -> BoxFuture<'_, Outcome<Vec<Blob>>> {
        async move {
            let parts = self.split(cell, batches, &tries.servers)?;
            if parts.iter().any(|(&server, (part, _))| self.is_unforeseen_rebuild(cell, server, part)) {
                // A box that is cut off, or wakes after the job, finds every holder gone. It must not rebuild them all.
                check_running(&self.stage.env.link, self.wanted.stage).await?;
            }
            let gathering =
                parts.into_iter().map(|(server, (part, selection))| self.part(cell, server, part, selection, &tries));
            Ok(try_join_all(gathering).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    fn is_unforeseen_rebuild(&self, cell: u16, server: NodeId, part: &[u32]) -> bool {
        let (batches, server) = (self.stage.batches(cell), self.stage.outline(cell).member(server));
        let is_rebuilt = |batch| server.is_none_or(|server| !batches.is_held_by(batch, server));
        part.iter()
            .any(|&batch| is_rebuilt(batch) && batches.holders(batch) & self.wanted.usable[usize::from(cell)] != 0)
    }

    fn split(&self, cell: u16, wanted: Vec<u32>, tried: &[NodeId]) -> Outcome<BTreeMap<NodeId, (Vec<u32>, Selection)>> {
        let (link, outline, batches) = (&self.stage.env.link, self.stage.outline(cell), self.stage.batches(cell));
        let is_candidate = |node: NodeId| link.is_up(node) && !tried.contains(&node);
        let candidates = outline.members_where(is_candidate);
        let relays = self.relays(cell, tried);
        let usable =
            Some(candidates & self.wanted.usable[usize::from(cell)]).filter(|&mask| mask != 0).unwrap_or(candidates);
        let usable = if relays.is_empty() { usable } else { 0 };
        let turn = (!self.wanted.maps_once).then_some(link.id().0.into());
        let is_shunned = |node| link.grid().segment_of(node).is_some_and(|it| self.stage.spec.shunned.contains(&it));
        let outsiders = match usable == 0 && relays.is_empty() {
            true => link.grid().nodes().filter(|&node| is_candidate(node) && !is_shunned(node)).collect(),
            false => relays,
        };

        let servers = Servers { usable, avoided: if usable == 0 { 0 } else { candidates & !usable }, turn };
        let is_share = wanted.len() == batches.len() && usable != 0;
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for batch in wanted {
            let member = batches.server(batch, servers).map(|member| outline.node(member));
            let server = member.or_else(|| rendezvous(batch, outsiders.iter().copied(), |node| node.0.into()));
            let server = server.filter(|_| tried.len() < SERVERS_TRIED_MAX).ok_or_else(|| {
                let reason = "no box could give some of the input".to_owned();
                Failure::Job(JobError::Unavailable { reason, nodes: outline.nodes(batches.holders(batch)) })
            })?;
            parts.entry(server).or_default().push(batch);
        }
        let selection =
            |part: &Vec<u32>| if is_share { Selection::Share(servers) } else { Selection::List(part.clone()) };
        Ok(parts.into_iter().map(|(server, part)| (server, (part.clone(), selection(&part)))).collect())
    }

    /// Where there seems to be no route from here to a cell, the coordinator's neighbours fetch and map its batches for us.
    fn relays(&self, cell: u16, tried: &[NodeId]) -> Vec<NodeId> {
        let (link, outline) = (&self.stage.env.link, self.stage.outline(cell));
        let grid = link.grid();
        let [here, hub, there] =
            [link.id(), self.wanted.stage.coordinator, outline.node(0)].map(|node| grid.segment_of(node));
        let has_no_route = outline.members_where(|node| link.is_up(node)) == 0;
        let hub = hub.filter(|_| has_no_route && !outline.is_shunned && here != there && hub != here && hub != there);
        hub.into_iter().flat_map(|it| grid.nodes_on(it)).filter(|it| link.is_up(*it) && !tried.contains(it)).collect()
    }

    async fn part(
        &self,
        cell: u16,
        server: NodeId,
        part: Vec<u32>,
        selection: Selection,
        Tries { servers: tried, returns }: &Tries,
    ) -> Outcome<Vec<Blob>> {
        let patience = self.patience(cell, server, &part, tried);
        // Second tries, and what packets did not bring, belong to old tasks and must not queue behind new ones.
        let is_planned = !self.wanted.is_urgent && tried.is_empty() && matches!(selection, Selection::Share(_));
        let place = OptionFuture::from(is_planned.then(|| self.stage.pulls.enter())).await;
        let permit = (place, self.permits.acquire().await);
        let asked_at = Instant::now();
        let mut pulling = pin!(self.pull(server, cell, selection, tried.len() >= SERVERS_TRIED_BEFORE_INSISTING));
        let straggling = match self.wanted.is_urgent {
            true => self.until_few_are_left().then(|()| self.stage.env.link.straggles(server)).left_future(),
            false => pending().right_future(),
        };
        let (stalling, straggling) = (pin!(self.stall(asked_at, patience)), pin!(straggling));
        let late = pin!(select(stalling, straggling).then(|_| self.stage.env.link.until_may_hedge(server)));
        let early = match select(pulling.as_mut(), late).await {
            Either::Left((outcome, _)) => Some(outcome),
            Either::Right(_) => None,
        };
        drop(permit);
        if self.wanted.is_urgent && asked_at.elapsed() > PATIENCE / 2 {
            tracing::debug!(cell, ?server, batches = part.len(), ?tried, has_ended = early.is_some(), took = ?asked_at.elapsed(), "pulled late");
        }
        let tries = Tries { servers: [&tried[..], &[server]].concat(), returns: *returns };
        let elsewhere = pin!(self.gather(cell, part, tries));
        match early {
            Some(Err(Failure::Box(_))) => elsewhere.await,
            Some(Err(Failure::Memory(_))) if tried.is_empty() => elsewhere.await,
            Some(outcome) => outcome,
            None => match select(pulling, elsewhere).await {
                Either::Left((Err(Failure::Box(_)), elsewhere)) => elsewhere.await,
                Either::Right((Err(failure), pulling)) => {
                    self.stage.env.link.hedging_stall(0, pulling, || ()).await.and_then(Result::ok).ok_or(failure)
                }
                Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
            },
        }
    }

    fn patience(&self, cell: u16, server: NodeId, part: &[u32], tried: &[NodeId]) -> Duration {
        let batches = self.stage.batches(cell);
        let others = self.stage.outline(cell).members_where(|node| node != server && !tried.contains(&node));
        let others = others & self.wanted.usable[usize::from(cell)];
        let irreplaceable = part.iter().filter(|&&batch| batches.holders(batch) & others == 0).count();
        let shares = irreplaceable as f64 * self.stage.outline(cell).cell.members.len() as f64 / batches.len() as f64;
        let expected_bytes =
            self.wanted.bytes.min(SCHEDULED_TASK_BYTES_MAX) as f64 * part.len() as f64 / batches.len() as f64;
        let carrying = if Some(cell) == self.wanted.own_cell || self.wanted.is_large() { expected_bytes } else { 0.0 };
        let base = PATIENCE.max(PATIENCE_BEFORE_REBUILDING.mul_f64(shares.min(1.0)));
        // All spares rebuild at once, over one segment.
        let lost = batches.all().filter(|&batch| batches.holders(batch) & self.wanted.usable[usize::from(cell)] == 0);
        let lost = if irreplaceable == 0 { 0 } else { lost.count() as u64 };
        let (link, lost_bytes) =
            (&self.stage.env.link, self.stage.outline(cell).input_bytes * lost / batches.len() as u64);
        let rebuilding = link.airtime(link.grid().segment_of(server), lost_bytes) * USUAL_TIMES_WAITED;
        (base + rebuilding + link.transfer_time(server, carrying as u64)) * (1 << tried.len().min(6))
    }

    fn note_page(&self) {
        let (moved_at, pages) = &mut *self.progress.lock();
        (*moved_at, *pages) = (Instant::now(), *pages + 1);
    }

    /// To watch every server from the start would take more air than the pulls do.
    async fn until_few_are_left(&self) {
        let link = &self.stage.env.link;
        let airtime = |bytes| link.airtime(link.grid().segment_of(link.id()), bytes);
        // On a thin link, pings would delay the rows until their servers seemed late. So those get their time first.
        let is_thin = airtime(PINGS_BYTES) > PINGS_AIRTIME_MAX;
        let due = airtime(if is_thin { self.wanted.cell_bytes } else { 0 }).mul_f64(AIRTIME_PER_PULLED_BYTE);
        sleep(COUNT_INTERVAL.max(due.saturating_sub(self.began.elapsed()))).await;
        while self.under_way() > LAGGING_PULLS_MAX.max(self.progress.lock().1 / 3) {
            sleep(COUNT_INTERVAL).await;
        }
    }

    fn under_way(&self) -> usize {
        self.permits_max - self.permits.available_permits()
    }

    async fn stall(&self, since: Instant, least_patience: Duration) {
        loop {
            let patience = least_patience.max(self.stage.pulls.usual_time() * USUAL_TIMES_WAITED);
            let ((moved_at, pages), under_way) = (*self.progress.lock(), self.under_way());
            let lagging_max =
                if self.wanted.is_large() { 0 } else { pages / PAGES_PER_LAGGING_PULL }.max(LAGGING_PULLS_MAX);
            let (is_crowded, quiet_for) = (under_way > lagging_max, since.max(moved_at).elapsed());
            if quiet_for >= patience * if is_crowded { CROWDED_PATIENCE_FACTOR } else { 1 } {
                return;
            }
            sleep(if quiet_for < patience { patience - quiet_for } else { patience }.min(least_patience)).await;
        }
    }

    async fn pull(&self, server: NodeId, cell: u16, selection: Selection, insists: bool) -> Outcome<Vec<Blob>> {
        let (ranges, is_large) = (self.wanted.ranges.clone(), self.wanted.is_large());

        let mut request = Pull {
            stage: self.wanted.stage,
            cell,
            selection,
            ranges,
            parts: self.wanted.parts.clone(),
            is_large,
            insists,
            first_unit: 0,
            first_byte: 0,
        };
        let (mut blobs, mut begun) = (Vec::new(), Vec::new());
        loop {
            let asked_at = Instant::now();
            let mut page = call(&self.stage.env.link, server, Class::Plain, &request).await?;
            self.note_page();
            self.slots_seen.fetch_or(page.slots, Relaxed);
            if matches!(request.selection, Selection::Share(_)) {
                self.stage.pulls.note(page.stream.len(), asked_at.elapsed());
            }
            if page.is_partial || !begun.is_empty() {
                begun.extend_from_slice(&page.stream);
                request.first_byte = if page.is_partial { begun.len() as u64 } else { 0 };
                if page.is_partial {
                    continue;
                }
                page.stream = std::mem::take(&mut begun).into();
            }
            if !page.stream.is_empty() {
                blobs.push(self.keep(cell, request.first_unit, page.stream).await?);
            }
            match page.next_unit {
                Some(next) => request.first_unit = next,
                None => return Ok(blobs),
            }
        }
    }
}
