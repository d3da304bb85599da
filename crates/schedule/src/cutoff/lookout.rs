//! Finds out what holds scheduled work up, for whichever box coordinates it. It sends nothing until some of that is late.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_catalog::Leadership;
use xorcast_model::{Grid, SegmentId};
use xorcast_net::{ABSENCE_MIN, Lateness, Link};
use xorcast_vault::Vault;

use super::cover::{Cover, View};
use super::packs::Witness;
use super::poor::Complaints;
use super::spells::Spells;
use super::unrest::{RETURN_SPREAD, Unrest};
use super::{Findings, Reach, cut_off_segments, older};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const ALARM_LASTS: Duration = Duration::from_secs(1);
/// Between two questions.
const REST: Duration = Duration::from_millis(500);
/// On a wide grid a question has a price, so the rest grows with each so many segments unless a verdict is near.
const SEGMENTS_PER_REST: usize = 16;
/// While no work is late, but some segment is poor, or comes and goes.
const CALM_REST: Duration = Duration::from_secs(2);

/// Why the boxes should be asked what is overdue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Alarm {
    /// A round or a job takes long.
    Slow,
    /// A window is about to come to its cut-off without a result.
    Late,
    /// It has. Until it has a result, a poor segment stays so.
    CutOff,
}

/// For whom a box looks out.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Post {
    Leader,
    /// A bad uplink may keep it from beginning any work, so it does not wait for that to be late.
    Island,
}

pub struct Lookout {
    pub(super) link: Link,
    pub(super) vault: Vault,
    pub(super) findings: watch::Sender<Findings>,
    /// Oldest first.
    pub(super) witnesses: Mutex<VecDeque<Witness>>,
    /// When each was last raised.
    alarms: Mutex<[Option<Instant>; 3]>,
    complaints: Mutex<Complaints>,
    behind: Mutex<BTreeSet<String>>,
    unrest: Mutex<Unrest>,
    absences: Mutex<Spells>,
    /// When this box last heard most voters again, after it had not.
    rejoined_at: Mutex<Option<Instant>>,
    /// It knows of no absence before this.
    pub started_at: Instant,
}

impl Lookout {
    pub fn new(link: Link, vault: Vault) -> Self {
        let (findings, alarms, complaints, witnesses, behind, unrest, absences, rejoined_at) = Default::default();
        older::answer_soundings(&link);
        let started_at = Instant::now();
        Self { link, vault, findings, alarms, complaints, witnesses, behind, unrest, absences, rejoined_at, started_at }
    }

    pub fn reach(&self, least_faults_max: usize) -> Reach {
        let mut down = self.link.health().borrow().down.clone();
        let are_returning = self.unrest.lock().are_returning(&down, Instant::now());
        if self.are_all_slow() {
            down.retain(|&node| self.unrest.lock().is_gone(node, Instant::now()));
        }
        let (findings, unsettled) = (self.findings.borrow().clone(), self.unsettled_segments(least_faults_max));
        Reach { are_returning, unsettled, ..Reach::new(self.link.grid(), down, findings, least_faults_max) }
    }

    /// Those that seem cut off, but not for long enough to end or rearrange any work.
    pub(crate) fn unsettled_segments(&self, faults_max: usize) -> BTreeSet<SegmentId> {
        let (cut_off, patience) = (self.note_absences(faults_max), ABSENCE_MIN.mul_f64(self.link.slowness()));
        &(&cut_off - &self.absences.lock().lasting(patience, Instant::now())) - &self.poor_segments()
    }

    fn note_absences(&self, faults_max: usize) -> BTreeSet<SegmentId> {
        let cut_off = cut_off_segments(&self.link.grid(), &self.link.health().borrow().down, faults_max);
        self.absences.lock().note(&cut_off, Instant::now());
        cut_off
    }

    /// Those that this box has found badly joined to the others. Only a coordinator looks.
    pub fn poor_segments(&self) -> BTreeSet<SegmentId> {
        self.findings.borrow().poor.clone()
    }

    /// Those that were out of this box's reach within so long, and are back. Then its own may have been the one cut off.
    pub fn returned_segments(&self, time: Duration) -> BTreeSet<SegmentId> {
        let (grid, mut returned) = (self.link.grid(), BTreeSet::new());
        self.unrest.lock().note(&self.link.health().borrow().down, Instant::now());
        let boxes = self.unrest.lock().returned_within(time, Instant::now());
        let was_away = |node| boxes.contains(&node) || !self.link.is_up(node);
        let touched = BTreeSet::from_iter(boxes.iter().filter_map(|&it| grid.segment_of(it)));
        returned.extend(touched.into_iter().filter(|&it| grid.nodes_on(it).all(was_away)));
        returned.extend(grid.segment_of(self.link.id()).filter(|_| !returned.is_empty()));
        returned
    }

    /// Those that have failed at the last question.
    pub fn just_proven_poor(&self) -> BTreeSet<SegmentId> {
        self.complaints.lock().just_proven()
    }

    pub(crate) fn own_if_poor(&self) -> Option<SegmentId> {
        self.findings.borrow().own_if_poor
    }

    fn are_all_slow(&self) -> bool {
        self.unrest.lock().is_general(&self.link.grid(), self.link.id(), Instant::now())
    }

    /// Whether boxes may seem down only because this one is cut off, or has just been.
    pub(crate) fn may_be_cut_off(&self, lead: &Leadership) -> bool {
        let has_just_rejoined = self.rejoined_at.lock().is_some_and(|at| at.elapsed() < RETURN_SPREAD);
        (has_just_rejoined || !self.hears_most_voters(lead)) && self.link.usual_stall().is_zero()
    }

    fn hears_most_voters(&self, lead: &Leadership) -> bool {
        let voters = lead.voters();
        2 * voters.iter().filter(|&&it| self.link.is_up(it)).count() > voters.len()
    }

    /// Never returns.
    pub(crate) async fn watch_unrest(&self, faults_max: impl Fn() -> usize) {
        let mut health = self.link.health();
        loop {
            self.unrest.lock().note(&health.borrow_and_update().down, Instant::now());
            self.note_absences(faults_max());
            let Ok(()) = health.changed().await else { return };
        }
    }

    async fn watch_voters(&self, lead: &Leadership) {
        let (mut health, mut was_cut_off) = (self.link.health(), false);
        while health.changed().await.is_ok() {
            if std::mem::replace(&mut was_cut_off, !self.hears_most_voters(lead)) {
                *self.rejoined_at.lock() = Some(Instant::now());
            }
        }
    }

    /// Resolves once something has been found since this call.
    pub fn news(&self) -> impl Future<Output = ()> + use<> {
        let mut findings = self.findings.subscribe();
        async move { drop(findings.changed().await) }
    }

    /// Resolves once a segment is poor that was not at this call.
    pub fn until_more_are_poor(&self) -> impl Future<Output = ()> + use<> {
        self.until_poor_besides(self.poor_segments())
    }

    pub(crate) fn until_poor_besides(&self, known: BTreeSet<SegmentId>) -> impl Future<Output = ()> + use<> {
        let mut findings = self.findings.subscribe();
        async move { drop(findings.wait_for(|it| !it.poor.is_subset(&known)).await) }
    }

    /// Whether the job reads slow input that nobody waits for any more.
    pub fn is_behind(&self, job_id: &str) -> bool {
        self.behind.lock().contains(job_id)
    }

    pub(crate) fn note_behind(&self, job_ids: BTreeSet<String>) {
        *self.behind.lock() = job_ids;
    }

    /// It must be raised again and again, for as long as its cause lasts.
    pub(crate) fn raise(&self, alarm: Alarm) {
        self.alarms.lock()[alarm as usize] = Some(Instant::now());
    }

    /// Never returns.
    pub(crate) async fn keep_raised(&self, alarm: Alarm) {
        loop {
            self.raise(alarm);
            sleep(ALARM_LASTS / 4).await;
        }
    }

    /// That one, or a worse.
    fn is_raised(&self, alarm: Alarm) -> bool {
        self.alarms.lock()[alarm as usize..].iter().flatten().any(|at| at.elapsed() < ALARM_LASTS)
    }

    /// The leader's part. What it found as an island's coordinator, or in an earlier term, is forgotten.
    pub(crate) async fn run(&self, lead: &Leadership) {
        self.witnesses.lock().clear();
        *self.complaints.lock() = Complaints::default();
        self.update(|findings| *findings = Findings::default());
        tokio::join!(self.watch_witnesses(), self.watch_voters(lead));
    }

    /// Never returns.
    pub(crate) async fn watch_segments(&self, faults_max: usize, post: impl Fn() -> Option<Post>) {
        let mut asked_at = Instant::now();
        loop {
            let post = post();
            sleep(if post.is_some() { LOOK_INTERVAL } else { REST }).await;
            let grid = self.link.grid();
            let is_troubled = || {
                post == Some(Post::Island)
                    || !self.poor_segments().is_empty()
                    || !self.unrest.lock().restless_segments(&grid, Instant::now()).is_empty()
            };
            let is_pressing = || self.is_raised(Alarm::Slow) || self.complaints.lock().has_open_case();
            let rested = asked_at.elapsed().div_f64(self.link.slowness());
            if post.is_none() || grid.segments().len() < 2 {
                *self.complaints.lock() = Complaints::default();
                self.update(|findings| (findings.poor, findings.own_if_poor) = Default::default());
            } else if rested >= self.rest(&grid) && (is_pressing() || (rested >= CALM_REST && is_troubled())) {
                self.ask(&grid, faults_max).await;
                asked_at = Instant::now();
            }
        }
    }

    fn rest(&self, grid: &Grid) -> Duration {
        let complaints = self.complaints.lock();
        let is_verdict_near = complaints.has_open_case() || self.is_raised(Alarm::Late);
        match is_verdict_near && !complaints.is_unsteady(Instant::now()) {
            true => REST,
            false => REST * grid.segments().len().div_ceil(SEGMENTS_PER_REST) as u32,
        }
    }

    async fn ask(&self, grid: &Grid, faults_max: usize) {
        let Some(own) = grid.segment_of(self.link.id()) else { return };
        let trials = self.complaints.lock().take_trials();
        let (answers, now) = (self.link.ask_what_is_overdue(&trials).await, Instant::now());
        let (is_overloaded, mut answers) = (answers.is_none() || self.are_all_slow(), answers.unwrap_or_default());
        let (known, is_cut_off_due) = (self.poor_segments(), self.is_raised(Alarm::Late));
        let down = self.link.health().borrow().down.clone();
        let (fickle, dead): (BTreeSet<_>, _) = down.iter().partition(|&&it| self.unrest.lock().has_come_back(it, now));
        answers.extend(fickle.into_iter().map(|node| (node, None)));
        let returned = self.unrest.lock().returned_within(super::poor::MEMORY, now);
        let view = View { grid, own, dead, returned, faults_max };
        let complaints = &mut *self.complaints.lock();
        complaints.note(
            answers,
            |node| self.link.is_up(node) && !self.unrest.lock().has_just_come_back(node, now),
            now,
        );
        let restless = self.unrest.lock().restless_segments(grid, now).len();
        let cover = match complaints.suspect(&view, is_cut_off_due) {
            _ if is_overloaded => Cover::MostAreLate,
            // From behind a bad uplink, the others take turns to seem up and late.
            Cover::Few(_) if 2 * restless > view.segments_alive() + 1 => Cover::Own,
            cover => cover,
        };
        let mut poor = if self.is_raised(Alarm::CutOff) { known.clone() } else { BTreeSet::new() };
        poor.extend(complaints.judge(&view, &cover, is_cut_off_due, now));
        if poor != known {
            tracing::warn!(?poor, "the segments that are badly joined to the others have changed");
        }
        // So that outputs and shards go elsewhere.
        poor.iter().flat_map(|&it| grid.nodes_on(it)).for_each(|node| self.link.note_late(node, Lateness::Costly));
        self.update(|findings| (findings.poor, findings.own_if_poor) = (poor, (cover == Cover::Own).then_some(own)));
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut Findings)) {
        self.findings.send_if_modified(|findings| {
            let before = findings.clone();
            change(findings);
            *findings != before
        });
    }
}
