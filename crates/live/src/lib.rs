//! Live results: a schedule's figures for the files in reach, which nobody commits.
//!
//! The leader makes them from the log. Boxes that have lost it are *adrift*, and those in reach of each other are an
//! *island*, whose first box makes them from what the boxes keep:
//!
//! | Module | Job |
//! |---|---|
//! | `briefing`, `author`, `courier`, `lookups` | What the log says of tables and schedules, and how it gets onto every box's disk |
//! | `history`, `cuts`, `pages` | What chains of schedules look back on, and how that gets there too |
//! | `notes`, `journal` | The files that a segment has listed, and those that wait for the log |
//! | `island`, `selection` | How an island finds its files, and counts each once |
//! | `apart` | How a segment with a poor uplink becomes an island |
//! | `desk`, `figures`, `shares`, `highest` | Who has asked for figures, and what they get |
//!
//! The `schedule` crate runs the rounds and jobs. Nothing here ever reaches the log, so none of it can change a committed result.

mod apart;
mod author;
mod briefing;
mod calls;
mod courier;
mod cuts;
mod desk;
mod figures;
mod highest;
mod history;
mod island;
mod journal;
mod keyed;
mod lookups;
mod notes;
mod pages;
mod restored;
mod selection;
mod shares;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Catalog, window_after};
use xorcast_model::{Cpu, Digest, NodeId, SegmentId, Window};
use xorcast_net::Link;
use xorcast_store::Disk;
use xorcast_vault::Vault;

pub use crate::briefing::Briefing;
pub use crate::cuts::{WINDOWS_BEFORE, feeding_segments, jobs_of_own_time, lacking_below, lacking_boxes, last_uncut};
pub use crate::desk::{NoFigures, Question, Shift, check_window};
pub use crate::figures::{FIGURES_BYTES_MAX, Figures, Label, Recall};
pub use crate::highest::{Highest, Origin};
pub use crate::history::{History, Listed, Shelf, excess, obstacle};
pub use crate::island::{Gathered, Island};
pub use crate::notes::{Note, Offer};
pub use crate::pages::{Page, PageId, PageShares};
pub use crate::shares::{Due, FirstLook, Tally, Usual, count_in, progress, tally};

/// Closed windows that have live results, unless they are shorter than [`RECENT_S_MIN`] together.
const RECENT_WINDOWS: i64 = 4;
const RECENT_S_MIN: i64 = 600;
/// Without a leader for so long, a box is adrift. An election takes less.
const LEADERLESS_MAX: Duration = Duration::from_secs(10);
/// The same while most voters are out of reach, so that there can be no election.
const HOPELESS_MAX: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const TIDY_INTERVAL: Duration = Duration::from_secs(10);

/// What a box lends to live results.
pub struct Parts {
    pub link: Link,
    pub vault: Vault,
    pub catalog: Catalog,
    pub cpu: Cpu,
    pub disk: Arc<dyn Disk>,
    /// The grid's time if it is known, and otherwise this box's own.
    pub unix_ms: Box<dyn Fn() -> i64 + Send + Sync>,
}

#[derive(Clone)]
pub struct Live(Arc<Shared>);

pub struct Shared {
    parts: Parts,
    adrift_since: watch::Sender<Option<Instant>>,
    is_set_apart: watch::Sender<bool>,
    /// With the time of the last word on each.
    passed_over: watch::Sender<BTreeMap<SegmentId, Instant>>,
    /// It has a leader, but too few boxes in reach to store a file, so the log gets none.
    is_stranded: watch::Sender<bool>,
    briefing: watch::Sender<briefing::Held>,
    /// One change of the briefing's files at a time.
    adopting: tokio::sync::Mutex<()>,
    notes: notes::Notes,
    heard: island::Heard,
    desk: desk::Desk,
}

impl Deref for Live {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Deref for Shared {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl Live {
    /// Reads what this box has kept, and answers others from now on. Whatever is damaged is done without.
    pub async fn open(parts: Parts) -> Self {
        let (held, notes) = (briefing::read(&*parts.disk).await, notes::Notes::default());
        journal::read(&*parts.disk, &notes).await;
        let (adrift_since, is_set_apart, passed_over, is_stranded, adopting, heard, desk) = Default::default();
        let briefing = watch::Sender::new(held);
        let live = Self(Arc::new(Shared {
            parts,
            adrift_since,
            is_set_apart,
            passed_over,
            is_stranded,
            briefing,
            adopting,
            notes,
            heard,
            desk,
        }));
        apart::serve(&live);
        courier::serve(&live);
        lookups::serve(&live);
        notes::serve(&live);
        pages::serve(&live);
        restored::serve(&live);
        island::serve(&live);
        desk::serve(&live);
        live
    }

    /// Never returns.
    pub async fn run(self) {
        tokio::join!(biased;
            self.watch_leader(),
            courier::run(&self),
            journal::run(&self),
            self.tidy(),
            self.rejoin_when_untold(),
            self.watch_boxes(),
        );
    }

    pub fn adrift_for(&self) -> Option<Duration> {
        self.adrift_since.borrow().map(|since| since.elapsed())
    }

    pub fn is_adrift(&self) -> bool {
        self.adrift_for().is_some()
    }

    pub async fn until_adrift(&self) {
        _ = self.adrift_since.subscribe().wait_for(Option::is_some).await;
    }

    pub fn is_on_island(&self) -> bool {
        self.is_adrift() || self.is_apart() || *self.is_stranded.borrow()
    }

    /// Resolves once this box is, or is not, stranded.
    pub async fn until_stranded(&self, is: bool) {
        _ = self.is_stranded.subscribe().wait_for(|&it| it == is).await;
    }

    pub async fn until_on_island(&self) {
        self.until(|| self.is_on_island()).await;
    }

    /// Resolves once this box does, or does not, coordinate an island.
    pub async fn until_coordinates_island(&self, does: bool) {
        self.until(|| self.coordinates_island() == does).await;
    }

    pub fn coordinates_island(&self) -> bool {
        self.is_on_island() && self.first_box() == self.link.id()
    }

    async fn until(&self, is_so: impl Fn() -> bool) {
        let (mut adrift, mut apart) = (self.adrift_since.subscribe(), self.is_set_apart.subscribe());
        let (mut health, mut leader) = (self.link.health(), self.catalog.leader());
        let (mut stranded, mut passed_over) = (self.is_stranded.subscribe(), self.passed_over.subscribe());
        while !is_so() {
            tokio::select! { biased;
                _ = adrift.changed() => {}
                _ = apart.changed() => {}
                _ = stranded.changed() => {}
                _ = passed_over.changed() => {}
                Ok(()) = health.changed() => {}
                Ok(()) = leader.changed() => {}
            }
        }
    }

    fn is_near(&self, node: NodeId) -> bool {
        let grid = self.link.grid();
        grid.segment_of(node) == grid.segment_of(self.link.id())
    }

    fn is_in_reach(&self, node: NodeId) -> bool {
        self.link.is_up(node) && (self.is_near(node) || !(self.is_apart() || self.is_passed_over(node)))
    }

    async fn watch_leader(&self) {
        let mut leader = self.catalog.leader();
        loop {
            _ = leader.wait_for(Option::is_none).await.map(drop);
            let lost_at = Instant::now();
            while timeout(LOOK_INTERVAL, leader.wait_for(Option::is_some)).await.map(drop).is_err() {
                let voters = self.catalog.status().voters;
                let is_hopeless = 2 * voters.iter().filter(|&&it| self.link.is_up(it)).count() <= voters.len();
                let patience = if is_hopeless && !voters.is_empty() { HOPELESS_MAX } else { LEADERLESS_MAX };
                if !self.is_adrift() && lost_at.elapsed() >= patience.mul_f64(self.link.slowness()) {
                    tracing::info!("this box is without the log: it acknowledges nothing, and gives only live results");
                    self.adrift_since.send_replace(Some(Instant::now()));
                }
            }
            if self.adrift_since.send_if_modified(|since| since.take().is_some()) {
                tracing::info!("this box has the log again");
            }
        }
    }

    async fn watch_boxes(&self) {
        let is_stranded = || self.catalog.leader().borrow().is_some() && self.vault.lacks_boxes();
        loop {
            self.until(is_stranded).await;
            if timeout(HOPELESS_MAX.mul_f64(self.link.slowness()), self.until(|| !is_stranded())).await.is_err() {
                self.is_stranded.send_replace(true);
                self.until(|| !self.vault.lacks_boxes()).await;
                self.is_stranded.send_replace(false);
            }
        }
    }

    async fn tidy(&self) {
        loop {
            sleep(TIDY_INTERVAL).await;
            let now_unix_s = self.unix_s();
            self.notes.forget_before(now_unix_s);
            let held = self.briefing.borrow().clone();
            self.notes.forget_expired(&held.briefing.expired, held.sealed.stamp.edition.0);
            self.heard.forget_unused();
            self.desk.forget_unused();
            let has_lapsed = |job: &_| xorcast_job::lapses_at_unix_s(*job).is_some_and(|it| it < now_unix_s);
            let jobs = self.vault.packs().into_iter().filter_map(|pack| pack.job).filter(has_lapsed);
            for job in std::collections::BTreeSet::from_iter(jobs) {
                self.vault.release_job(job).await;
            }
        }
    }

    fn unix_s(&self) -> i64 {
        (self.unix_ms)() / 1000
    }

    /// The box that makes live results for this one.
    pub fn coordinator(&self) -> NodeId {
        let leader = *self.catalog.leader().borrow();
        leader.filter(|_| !self.is_apart() && !*self.is_stranded.borrow()).unwrap_or_else(|| self.first_box())
    }

    fn first_box(&self) -> NodeId {
        self.link.grid().nodes().find(|&node| self.is_in_reach(node)).unwrap_or(self.link.id())
    }

    /// The box that speaks for each segment in reach. The first boxes are the likeliest to be voters, so it is the last.
    fn scribes(&self) -> BTreeMap<SegmentId, NodeId> {
        let grid = self.link.grid();
        let up = grid.members.iter().filter(|(node, _)| self.is_in_reach(**node));
        up.fold(Default::default(), |mut scribes, (&node, member)| {
            scribes.insert(member.segment, node);
            scribes
        })
    }

    /// The boxes of this segment that are up, this one included.
    fn neighbours(&self) -> Vec<NodeId> {
        let grid = self.link.grid();
        let own = grid.segment_of(self.link.id()).into_iter().flat_map(|segment| grid.nodes_on(segment));
        own.filter(|&node| self.link.is_up(node)).collect()
    }

    fn is_scribe(&self) -> bool {
        self.neighbours().last() == Some(&self.link.id())
    }
}

/// How long after its start a window has live results.
pub fn life_s(window_s: u32) -> i64 {
    let window_s = i64::from(window_s);
    window_s * (1 + RECENT_WINDOWS.max(RECENT_S_MIN / window_s))
}

/// What offers that are made now are stored under.
pub fn offer_key(now_unix_s: i64, window_s: u32) -> Digest {
    let next = window_after(Window::containing(now_unix_s, window_s), window_s.into());
    xorcast_job::passing_key(Digest::default(), next.start_unix_s + life_s(window_s))
}

/// The first window that has live results now.
pub fn first_recent(now_unix_s: i64, window_s: u32) -> Window {
    window_after(Window::containing(now_unix_s, window_s), i64::from(window_s) - life_s(window_s))
}
