//! Gives each segment its order. The coordinator talks to one delegate on each, which sees to the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_model::engine::TokenRange;
use xorcast_model::{NodeId, SegmentId, wire};

use super::led::LedStage;
use super::reports::Reports;
use super::sources::{Sources, names_of};
use super::spreading::Located;
use crate::Series;
use crate::attempts::{Attempt, Race, delegation};
use crate::batches::rendezvous;
use crate::contents::Contents;
use crate::coordinator::ledger::Kept;
use crate::coordinator::{Phase, Run, prepare};
use crate::lag::until_segments_lag;
use crate::protocol::*;

/// With more new input for each box, slow pings alone decide nothing.
const PINGED_BYTES_MAX: u64 = 3 << 20;
/// Nor if it fills a segment for longer, as a backlog does. The queue then makes sound boxes seem late.
const PINGED_AIRTIME_MAX: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Most segments whose delegate is lost still know their layers, and most passes end sooner.
const REMINDER_INTERVAL: Duration = Duration::from_secs(2);

/// What the segments are to do with the input.
pub struct Call {
    pub reduce: Reduce,
    pub returned_bytes_max: u64,
    pub always_overhears: bool,
    pub lasts: Duration,
    pub closes_at: Option<Instant>,
    pub borrower: Option<Borrower>,
    /// The input is the one that the segments were last told of, whatever has come since.
    pub is_as_told: bool,
    pub reports: Reports,
}

impl Call {
    /// The series is as it was when the job `began`.
    pub fn of(series: &Series, began: Instant) -> Self {
        let Series { always_overhears, lasts, closes_in, .. } = *series;
        Self {
            reduce: Reduce::Changed,
            returned_bytes_max: 0,
            always_overhears,
            lasts,
            closes_at: closes_in.map(|it| began + it),
            borrower: None,
            is_as_told: false,
            reports: Reports::default(),
        }
    }
}

/// Each token is in at most one bundle or output.
#[derive(Default)]
pub struct Reaped {
    pub bundles: Vec<Located>,
    pub outputs: Vec<(Vec<TokenRange>, Kept)>,
    pub load: Load,
    pub result_bytes: u64,
    pub share_bytes: Vec<u64>,
    pub are_too_large: bool,
    pub has_failed: bool,
    /// They are still at work on the round.
    pub some_lag: bool,
}

struct Passed {
    /// For each order.
    done: Vec<Option<(NodeId, Box<Done>)>>,
    some_lag: bool,
}

/// One order.
#[derive(Clone, Copy)]
struct Work {
    segment: SegmentId,
    crew: Option<u16>,
    has_listing: bool,
}

/// By crew.
type Answers = BTreeMap<u16, (NodeId, Reduced)>;

fn is_finished(reduced: &Reduced, is_round: bool) -> bool {
    let is_finished = |fate: &Fate| match fate {
        Fate::Bundled | Fate::Whole(_) => true,
        Fate::TooLarge | Fate::Unfinished => is_round,
        Fate::Failed => false,
    };
    reduced.fates.iter().all(is_finished)
}

/// A crew works at home if it is among the `hosts`. Otherwise one of those fosters it, and the same one each time if it can.
fn allot(crews: impl Iterator<Item = (u16, SegmentId)>, sources: &Input, hosts: &BTreeSet<SegmentId>) -> Vec<Work> {
    let mut works = Vec::from_iter(sources.keys().map(|&segment| Work { segment, crew: None, has_listing: true }));
    let mut guests = BTreeMap::from_iter(hosts.iter().map(|&host| (host, 0)));
    for (crew, home) in crews {
        if let Some(work) = works.iter_mut().find(|it| it.segment == home && it.has_listing && hosts.contains(&home)) {
            work.crew = Some(crew);
            continue;
        }
        let fewest = guests.values().copied().min();
        let idlest = guests.iter().filter(|it| Some(*it.1) == fewest).map(|it| *it.0);
        if let Some(segment) = rendezvous(crew.into(), idlest, |it| it.0.into()) {
            guests.entry(segment).and_modify(|it| *it += 1);
            works.push(Work { segment, crew: Some(crew), has_listing: false });
        }
    }
    works
}

impl Run<'_> {
    pub(super) async fn order(&mut self, led: &LedStage, sources: &Sources, mut call: Call) -> Outcome<Reaped> {
        self.timeline.enter(Phase::Shuffle);
        let (crews, mut answers, mut reaped) = (&led.standing.charter.crews, Answers::new(), Reaped::default());
        let input = match call.is_as_told {
            true => Input::from_iter(led.told.lock().iter().map(|(&segment, it)| (segment, it.iter().copied().sum()))),
            false => sources.0.iter().map(|(&segment, it)| (segment, it.iter().map(Entry::contents).sum())).collect(),
        };
        let mut hosts = BTreeSet::from_iter(input.keys().copied());
        for is_repeat in [false, true] {
            let is_open = |crew: &u16| answers.get(crew).is_none_or(|it| !is_finished(&it.1, self.is_round));
            let open =
                Vec::from_iter((0..).zip(crews).filter(|it| is_open(&it.0)).map(|(crew, it)| (crew, it.segment)));
            let has_hung = input.keys().any(|it| self.job.shunned.contains(it));
            if open.is_empty() || is_repeat && (has_hung || sources.have_gone_dark(&self.env.link)) {
                break;
            }
            if !self.begin_with_suspects(led, (sources, &input), &call).await? {
                continue;
            }
            let works = allot(open.into_iter(), &input, &hosts);
            let Some(Passed { done, some_lag }) = self.pass(led, (sources, &input), &call, &works, is_repeat).await?
            else {
                continue;
            };
            for (work, (delegate, done)) in works.iter().zip(done).filter_map(|(work, done)| Some((work, done?))) {
                let Done { reused_bytes, load, mut crew } = *done;
                reaped.load = reaped.load + load + Load { sent_bytes: crew.traffic.repaired, delivered_bytes: 0 };
                self.timeline.add_bytes("reused", if is_repeat { 0 } else { reused_bytes });
                self.note_work(load, &mut crew);
                answers.extend(work.crew.map(|number| (number, (delegate, crew))));
            }
            if !call.is_as_told && call.borrower.is_none() {
                led.told.lock().retain(|segment, _| input.contains_key(segment));
            }
            led.is_new.store(false, Relaxed);
            let fates = || answers.values().flat_map(|it| &it.1.fates);
            if fates().any(|fate| matches!(fate, Fate::TooLarge)) {
                reaped.are_too_large = true;
                call.reduce = if self.is_round { call.reduce } else { Reduce::Whole };
            }
            if some_lag {
                reaped.some_lag = true;
                break;
            }
            // Another segment may have the route that this one lacks.
            let is_able = |crew: u16| {
                answers.get(&crew).is_some_and(|it| !it.1.fates.iter().all(|it| matches!(it, Fate::Failed)))
            };
            let able = BTreeSet::from_iter(works.iter().filter(|it| it.crew.is_some_and(is_able)).map(|it| it.segment));
            hosts = if able.is_empty() { hosts } else { able };
        }
        reaped.has_failed = answers.len() < crews.len() && !reaped.some_lag
            || answers.values().any(|it| !is_finished(&it.1, self.is_round));
        let answered = answers.len().max(1) as u64;
        for (crew, (delegate, Reduced { fates, bytes, bundle, content, .. })) in answers {
            let mut ranges = Vec::new();
            for (share, fate) in crews[usize::from(crew)].shares.iter().zip(fates) {
                match fate {
                    Fate::Bundled => ranges.extend(&share.ranges),
                    Fate::Whole(output) => {
                        reaped.outputs.push((share.ranges.clone(), prepare::keep(*output, &self.scratch)?))
                    }
                    Fate::TooLarge | Fate::Unfinished | Fate::Failed => {}
                }
            }
            reaped.share_bytes.extend(bytes);
            reaped.result_bytes += bundle.as_ref().map_or(0, |it| it.bytes);
            let located = |summary| Located { summary, delegate, content, ranges: ranges.clone() };
            reaped.bundles.extend(bundle.filter(|_| !ranges.is_empty()).map(located));
        }
        // Those that lag have their part too.
        reaped.result_bytes = reaped.result_bytes * crews.len() as u64 / answered;
        Ok(reaped)
    }

    /// A segment that the last job has left out cuts its layers before any other is ordered to ask for them. False if it cannot.
    async fn begin_with_suspects(
        &mut self,
        led: &LedStage,
        (sources, input): (&Sources, &Input),
        call: &Call,
    ) -> Outcome<bool> {
        if self.is_round || call.borrower.is_some() {
            return Ok(true);
        }
        let mut works = allot(std::iter::empty(), input, &BTreeSet::new());
        works.retain(|work| led.in_reach.lock().as_ref().is_some_and(|it| !it.contains(&work.segment)));
        if !works.is_empty() {
            let told = led.told.lock().clone();
            let passed = self.pass(led, (sources, input), call, &works, false).await?;
            if passed.is_none_or(|it| it.done.iter().any(Option::is_none)) {
                return Ok(false);
            }
            // Their rows have yet to move, so they still count as new.
            *led.told.lock() = told;
        }
        *led.in_reach.lock() = Some(input.keys().copied().collect());
        Ok(true)
    }

    /// Gives a new charter to these segments before they have any input, so that they overhear the first files too.
    pub(super) async fn proclaim(&mut self, led: &LedStage, mut sources: Sources, call: Call) -> Outcome<()> {
        if !led.is_new.load(Relaxed) || !led.told.lock().is_empty() {
            return Ok(());
        }
        sources.0.values_mut().for_each(Vec::clear);
        let input = Input::from_iter(sources.0.keys().map(|&segment| (segment, Contents::default())));
        let works = allot(std::iter::empty(), &input, &BTreeSet::new());
        self.pass(led, (&sources, &input), &call, &works, false).await.map(drop)
    }

    fn note_work(&mut self, load: Load, crew: &mut Reduced) {
        self.timeline.note_mishaps(&self.env.link.grid(), std::mem::take(&mut crew.mishaps), "tasks_moved");
        self.timeline.add_bytes("shuffle_sent", load.sent_bytes);
        self.timeline.add_bytes("shuffle_delivered", load.delivered_bytes);
        self.timeline.add_tasks(crew.fates.len() as u64, &crew.traffic);
        self.timeline.count("results_reduced", crew.results_reduced);
        self.timeline.count("results_reused", crew.results_reused);
    }

    /// `None` if it was called off. A repeat lists all objects, since repair may have moved some.
    async fn pass(
        &mut self,
        led: &LedStage,
        (sources, input): (&Sources, &Input),
        call: &Call,
        works: &[Work],
        is_repeat: bool,
    ) -> Outcome<Option<Passed>> {
        let (link, grid, standing) = (&self.env.link, self.env.link.grid(), &led.standing);
        let firsts = || works.iter().filter_map(|it| grid.nodes_on(it.segment).next());
        [self.job.key, standing.id].into_iter().for_each(|key| self.worker.registry.touch(key, firsts()));
        let (new, is_new) = (sources.beyond(led).0, led.is_new.load(Relaxed));
        let is_little = new.bytes_per_box_max(link) <= PINGED_BYTES_MAX && new.airtime_max(link) <= PINGED_AIRTIME_MAX;
        let is_small = led.told.lock().is_empty() && !is_new || is_little;
        let task = Task {
            charter: standing.id,
            plan: call.borrower.as_ref().map_or(standing.charter.standing.key, |it| it.key),
            job: self.job.key,
            reduce: call.reduce,
            is_round: self.is_round,
            is_background: self.env.cpu.is_background(),
            is_urgent: !self.is_round && call.reduce == Reduce::Changed && is_small && !is_new,
        };
        let may_overhear = !self.is_round || call.always_overhears;
        let terms = Terms {
            shuffle: self.job.shuffle,
            may_overhear,
            returned_bytes_max: call.returned_bytes_max,
            is_ahead: false,
        };
        let notes = call.borrower.is_none().then(|| *standing.notes.lock());
        // Only the first schedule may take the air and the processors at its close.
        let closes_in =
            call.closes_at.filter(|_| !task.is_background).map(|at| at.saturating_duration_since(Instant::now()));
        let briefing =
            |is_first| Briefing { notes, lasts: call.lasts, closes_in, is_first, borrower: call.borrower.clone() };
        standing.keep_for(call.lasts);

        let listing = |segment: SegmentId, is_whole: bool| {
            let told = led.told.lock().get(&segment).map(|it| it.iter().copied().sum::<Contents>());
            let (all, new) = (sources.0.get(&segment).filter(|_| !call.is_as_told), new.0.get(&segment));
            let (base, added) = match (told, all.zip(new)) {
                (_, None) => (input[&segment], &Manifest::new()),
                (_, Some((all, _))) if is_whole || is_new && told.is_none() => (Contents::default(), all),
                (Some(told), Some((_, new))) if told + new.iter().map(Entry::contents).sum() == input[&segment] => {
                    (told, new)
                }
                (Some(_), Some((all, _))) => (Contents::default(), all),
                // The segment may well know this input from an earlier coordinator.
                (None, _) => (input[&segment], &Manifest::new()),
            };
            Listing { base, added: wire::encode_compressed(added) }
        };
        let delegates_of = |work: &Work| delegation(link, &Vec::from_iter(grid.nodes_on(work.segment)));
        let delegates = works.iter().map(delegates_of).collect();
        // For each work, the run of a box that has cut the segment's layers.
        let cutters = Mutex::new(BTreeMap::new());
        let done = watch::Sender::new(Vec::from_iter(works.iter().map(|_| None)));
        let give = async |Attempt { work, node }, crew| {
            let Work { segment, has_listing, .. } = works[work];
            let is_first = is_new && !led.told.lock().contains_key(&segment);
            for is_whole in [is_repeat, true] {
                let (listing, input, briefing) =
                    (has_listing.then(|| listing(segment, is_whole)), input.clone(), briefing(is_first));
                let order = Order { task, input, crew, listing, terms, briefing };
                if let Answer::Done(answer) = super::call(link, node, order.class(), &order).await? {
                    if let Some(entries) = sources.0.get(&segment).filter(|_| has_listing && !call.is_as_told) {
                        led.told.lock().insert(segment, names_of(entries));
                    }
                    cutters.lock().extend(has_listing.then(|| (work, (node, link.incarnation(node)))));
                    call.reports.note(crew, node, &answer.crew);
                    done.send_modify(|done| _ = done[work].get_or_insert((node, answer)));
                    return Ok(());
                }
            }
            Err(Failure::of_box("the segment does not know its input"))
        };
        // For each work, the attempts that have not failed.
        let hopes = Vec::from_iter(works.iter().map(|_| AtomicUsize::new(0)));
        let hung = Mutex::new(Vec::new());
        let ask = async |attempt: Attempt| {
            hopes[attempt.work].fetch_add(1, Relaxed);
            let Work { segment, crew, .. } = works[attempt.work];
            // Nobody can stand in for a segment's only box, but other segments keep shards of its input.
            let is_alone = !task.is_round && grid.nodes_on(segment).filter(|&it| link.is_up(it)).count() == 1;
            let given = match is_alone {
                true => link.unless_stalled(1, give(attempt, crew)).await,
                false => Some(give(attempt, crew).await),
            };
            hung.lock().extend(given.is_none().then_some(segment));
            given
                .unwrap_or_else(|| Err(Failure::stalled()))
                .inspect_err(|_| _ = hopes[attempt.work].fetch_sub(1, Relaxed))
        };
        // All other segments would wait for the layers of one that has not got its order.
        let called_off = async {
            sleep(LOOK_INTERVAL).await;
            while works.iter().zip(&hopes).all(|(work, hopes)| !work.has_listing || hopes.load(Relaxed) > 0) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        // Or for those of one that has forgotten its order.
        let forgotten = async {
            loop {
                sleep(REMINDER_INTERVAL.mul_f64(link.slowness())).await;
                let is_lost = |&(node, run): &(NodeId, _)| !link.is_up(node) || link.incarnation(node) != run;
                let has_box_up = |work: usize| grid.nodes_on(works[work].segment).any(|it| link.is_up(it));
                let lost = Vec::from_iter(
                    cutters.lock().iter().filter(|it| is_lost(it.1) && has_box_up(*it.0)).map(|it| *it.0),
                );
                let race = Race::in_turn(link, lost.iter().map(|&it| delegates_of(&works[it])).collect(), false);
                let reminded =
                    race.run(|Attempt { work, node }, _| give(Attempt { work: lost[work], node }, None)).await;
                if !reminded
                    .is_ok_and(|it| lost.iter().zip(it.done).all(|(&work, done)| done.is_some() || !has_box_up(work)))
                {
                    break;
                }
            }
        };
        let mut answered = done.subscribe();
        let half = answered.wait_for(|done| 2 * done.iter().flatten().count() >= works.len()).map(drop);
        let finish = tokio::select! { biased;
            finish = Race::in_turn(link, delegates, task.is_urgent).run(|attempt, _| ask(attempt)) => Some(Some(finish?)),
            () = until_segments_lag(link, half), if task.outlasts_its_order() => Some(None),
            () = called_off, if !task.outlasts_its_order() => None,
            () = forgotten, if !task.outlasts_its_order() => None,
        };
        self.job.shunned.extend(hung.into_inner());
        let Some(finish) = finish else { return Ok(None) };
        let some_lag = finish.is_none();
        self.timeline.note_mishaps(&grid, finish.map(|it| it.mishaps).unwrap_or_default(), "delegates_moved");
        Ok(Some(Passed { done: done.send_replace(Vec::new()), some_lag }))
    }
}
