//! One window on this machine, from its first file to its final result: strikes boxes on time, and notes what happens.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use rustix::process::Signal;
use tokio::time::sleep;
use xorcast_model::{SegmentId, Window};
use xorcast_node::api::{Job, Status};

use super::collectors::{Drafts, backlog, landing_s};
use super::events::{Event, Events};
use super::further::Further;
use super::meter::{Meter, Reading};
use super::outcome::{Fall, Fetched, SegmentOutcome};
use super::own::Own;
use super::starving;
use crate::bench::Args;
use crate::bench::breakdown::{Recorder, Recording};
use crate::bench::churn::Churn;
use crate::bench::clock::Close;
use crate::bench::faults::{self, Strike};
use crate::bench::meeting::Meeting;
use crate::client::Client;
use crate::cluster::{Cluster, Fault, Starvation};
use crate::exit::print_lines;
use crate::files::write_json;

/// Before the close: when the leader is looked up and the faults are drawn, and when the meters are read.
pub const DRAW_S: f64 = -2.0;
const READING_S: f64 = -0.2;
const FAULT_SPAN_S: f64 = 0.5;
/// From a provisional result's commit to the next return. Every machine has heard of it by then.
const RETURN_DELAY_S: f64 = 2.0;
/// The next boxes return after this long even if those before them are in no result yet.
const RERUN_WAIT_MAX_S: f64 = 15.0;
const RESULT_WAIT_MAX_S: f64 = 600.0;
/// While there is no result, a machine tells its own figures this often.
const TELLING_INTERVAL_S: f64 = 60.0;

pub struct Plan {
    /// Of the table and of the schedule.
    pub name: String,
    pub window: Window,
    pub close: Close,
    /// The boxes that may be struck, on any machine.
    pub targets: Vec<String>,
    pub turn: Turn,
}

/// A window's place in the run.
#[derive(Clone, Copy)]
pub struct Turn {
    /// From 1.
    pub number: usize,
    pub strikes_leader: bool,
    pub starves: bool,
}

impl Turn {
    /// The machines' clients take turns at stopping the clock. This is the place of a segment of the one whose turn it is.
    pub fn timing_segment(self, segments: usize) -> usize {
        self.number % segments
    }
}

pub struct Trial<'a> {
    args: &'a Args,
    plan: &'a Plan,
    cluster: &'a mut Cluster,
    client: &'a Client,
    meter: &'a mut Meter,
    events: Events,
    /// Each is due its own time after its box's acknowledgement.
    armed: Vec<Strike>,
    falls: Vec<Fall>,
    starvation: Option<Starvation>,
    landed_s: f64,
    acknowledged_s: BTreeMap<String, f64>,
    heard: Vec<(Job, f64)>,
    opened_s: f64,
    at_opening: Reading,
    at_close: Option<Reading>,
}

/// What this machine saw.
pub struct Seen {
    pub segments: Vec<SegmentOutcome>,
    pub further_jobs: Vec<Job>,
    pub recordings: Vec<Recording>,
}

impl<'a> Trial<'a> {
    pub async fn begin(
        args: &'a Args,
        plan: &'a Plan,
        cluster: &'a mut Cluster,
        client: &'a Client,
        meter: &'a mut Meter,
    ) -> Result<Self> {
        let events = Events::new(cluster.state.nodes.len());
        let (armed, falls, acknowledged_s, heard) = Default::default();
        let (opened_s, at_opening) = (plan.close.now_s(), meter.read(cluster).await?);
        Ok(Self {
            args,
            plan,
            cluster,
            client,
            meter,
            events,
            armed,
            falls,
            starvation: None,
            landed_s: 0.0,
            acknowledged_s,
            heard,
            opened_s,
            at_opening,
            at_close: None,
        })
    }

    /// Returns with every box mended.
    pub async fn run(mut self, drafts: Drafts, output: &Path, meeting: &mut Meeting) -> Result<Seen> {
        let outcome = meeting.unless_left(self.time(drafts, output)).await;
        if outcome.is_err() {
            // The first error says more than one of this would.
            _ = self.tell_so_far().await;
        }
        outcome
    }

    async fn time(&mut self, drafts: Drafts, output: &Path) -> Result<Seen> {
        let (args, Plan { name, close, .. }) = (self.args, self.plan);
        drafts.deliver(*close, &self.events);
        let recorder = Recorder::start(self.cluster, *close, RESULT_WAIT_MAX_S);

        let is_early = args.early_faults;
        let draw_s = if is_early { landing_s(args, 1) - args.file_gap / 3.0 } else { DRAW_S };
        let starved = self.starve(args.starve_ahead.map_or(self.opened_s, |it| draw_s.min(-it))).await?;
        self.until(draw_s, |_| false).await?;
        let leader = self.leader().await?;
        let strikes = self.draw(leader.clone());
        let listener = self.listen(&strikes, leader.as_ref())?;
        self.armed = strikes.iter().filter(|it| self.cluster.state.position(&it.node).is_ok()).cloned().collect();
        while let Some(strike) = self.armed.pop_if(|_| is_early) {
            self.strike(strike).await?;
        }

        self.until(READING_S, |_| false).await?;
        let at_close = self.meter.read(self.cluster).await?;
        self.at_close = Some(at_close.clone());
        let is_healthy = |node: &str| !is_early || strikes.iter().all(|it| it.node != node);
        let healthy: Vec<_> = self.cluster.state.nodes.iter().filter(|it| is_healthy(&it.name)).cloned().collect();
        let backlogs: Vec<_> = healthy.iter().map(|node| backlog(&node.spool_dir.join(name))).collect();
        let (job, result_s) = self.result_lacking(if is_early { &strikes } else { &[] }, RESULT_WAIT_MAX_S).await?;
        let segments = &self.cluster.config.network.segments;
        let is_turn =
            self.cluster.state.segments().contains(&segments[self.plan.turn.timing_segment(segments.len())].id);
        let fetch = async {
            self.client.prefer(&listener);
            let sha256 = self.client.fetch(job.clone(), output).await?.output_sha256;
            Ok(Some(Fetched { at_s: close.now_s(), sha256 }))
        };
        let (fetched, at_result) =
            tokio::try_join!(async { if is_turn { fetch.await } else { Ok(None) } }, self.meter.read(self.cluster))?;
        if args.cluster.is_some() {
            self.tell(&at_result, Some(result_s), fetched.as_ref().map(|it| it.at_s))?;
        }

        let recordings = recorder.stop()?;
        let (mut at_end, mut return_to_final_s) = (at_result.clone(), None);
        if is_early {
            return_to_final_s = self.bring_back(strikes.clone(), &job).await?;
        }
        let further_jobs = Further { args, table: name, client: self.client }.results(*close).await?;
        if is_early || !further_jobs.is_empty() {
            at_end = self.meter.read(self.cluster).await?;
        }
        self.armed.clear();
        self.starvation = None;
        let churns = self.churns()?;
        let in_force = self.falls.iter().filter(|_| !is_early).map(|fall| &fall.strike);
        faults::end(self.cluster, in_force).await?;
        faults::wait_until_all_are_up(self.cluster, self.client).await?;
        let boxes = self.cluster.state.nodes.len();
        let is_done = self.until(close.now_s() + RESULT_WAIT_MAX_S, |it| it.acknowledged_s.len() == boxes).await?;
        ensure!(is_done, "some files of {name} have not left their spools");

        let outcome = |(index, segment)| {
            let used = |from: &Reading, to: &Reading| to.since(from, self.cluster, index);
            let healthy = || healthy.iter().zip(&backlogs).filter(|(node, _)| node.segment == segment);
            let is_here = |fall: &&Fall| {
                self.cluster.state.nodes.iter().any(|it| it.name == fall.strike.node && it.segment == segment)
            };
            SegmentOutcome {
                segment,
                leader: leader.clone(),
                job_id: job.job_id.clone(),
                backlog_files: healthy().map(|(_, files)| files).sum(),
                landed_s: self.landed_s,
                acknowledged_s: healthy().map(|(node, _)| self.acknowledged_s[&node.name]).fold(0.0, f64::max),
                result_s,
                fetched: fetched.clone(),
                return_to_final_s,
                churn: Churn::clone(&churns[index]),
                faults: self.falls.iter().filter(is_here).cloned().collect(),
                has_leader: self
                    .cluster
                    .state
                    .nodes
                    .iter()
                    .any(|it| it.segment == segment && Some(&it.name) == leader.as_ref()),
                is_starved: starved.contains(&segment),
                from_close: used(&at_close, &at_result),
                whole_window: used(&self.at_opening, &at_end),
            }
        };
        Ok(Seen {
            segments: self.cluster.state.segments().into_iter().enumerate().map(outcome).collect(),
            further_jobs,
            recordings,
        })
    }

    async fn leader(&self) -> Result<Option<String>> {
        Ok(self.client.get::<Status>("/v1/status", &()).await?.leader)
    }

    /// Returns the segments, of all machines.
    async fn starve(&mut self, from_s: f64) -> Result<Vec<SegmentId>> {
        if !self.plan.turn.starves {
            return Ok(Vec::new());
        }
        self.until(from_s, |_| false).await?;
        let segments = starving::draw(self.args, &self.cluster.config.network.boxes, self.leader().await?.as_deref());
        self.starvation = Some(Starvation::begin(self.cluster, &segments, self.args.starve_share)?);
        Ok(segments)
    }

    /// Until now, for each of this machine's segments.
    fn churns(&self) -> Result<Vec<Churn>> {
        let unix_s = |at_s: f64| self.plan.close.unix_s as f64 + at_s;
        let struck = |node: &str| self.falls.iter().find(|it| it.strike.node == node).map(|it| unix_s(it.fell_s));
        let of = |segment| Churn::of(self.cluster, segment, unix_s(self.opened_s)..f64::INFINITY, struck);
        self.cluster.state.segments().into_iter().map(of).collect()
    }

    async fn tell_so_far(&mut self) -> Result<()> {
        let now = self.meter.read(self.cluster).await?;
        self.tell(&now, self.heard.last().map(|(_, at_s)| *at_s), None)
    }

    fn tell(&self, now: &Reading, result_s: Option<f64>, fetched_s: Option<f64>) -> Result<()> {
        let Self { args, plan, cluster, .. } = self;
        let used = |from| Vec::from_iter((0..cluster.state.emulators.len()).map(|it| now.since(from, cluster, it)));
        let own = Own {
            window: plan.turn.number,
            at_s: plan.close.now_s(),
            result_s,
            fetched_s,
            unacknowledged_boxes: cluster.state.nodes.len() - self.acknowledged_s.len(),
            churn: self.churns()?.into_iter().sum(),
            from_close: self.at_close.as_ref().map(used).unwrap_or_default(),
            whole_window: used(&self.at_opening),
        };
        print_lines(own.line(cluster.config.network.segments[0].share_bits_per_second))?;
        args.logs.iter().try_for_each(|logs| write_json(&logs.join(format!("window-{}-own.json", own.window)), &own))
    }

    /// Every machine draws the same.
    fn draw(&self, leader: Option<String>) -> Vec<Strike> {
        let (args, Plan { targets, turn, .. }) = (self.args, self.plan);
        let seed = args.seed_of_run(turn.number);
        let is_left_to_chance = args.early_faults && !turn.strikes_leader;
        let targets = targets.iter().filter(|&node| is_left_to_chance || Some(node) != leader.as_ref()).cloned();
        let span_s = args.fault_span.unwrap_or(FAULT_SPAN_S);
        let mut strikes = faults::draw(targets.collect(), &args.fault_kinds, args.faults, span_s, seed);
        if let Some((leader, index)) =
            leader.filter(|_| turn.strikes_leader).zip(seed.checked_rem(strikes.len() as u64))
        {
            strikes[index as usize].node = leader;
        }
        strikes
    }

    /// Not on the leader, which would hear first, unless there is no other box. Returns the box.
    fn listen(&self, strikes: &[Strike], leader: Option<&String>) -> Result<String> {
        let spared = self.cluster.state.nodes.iter().filter(|node| strikes.iter().all(|it| it.node != node.name));
        let (leaders, others): (Vec<_>, Vec<_>) = spared.partition(|node| Some(&node.name) == leader);
        let node = others.into_iter().choose(&mut rand::rng()).or(leaders.first().copied());
        let node = node.context("the faults leave this machine no box to wait on")?.clone();
        self.events.listen(self.cluster.client()?, node.clone(), self.plan, self.args.early_faults);
        Ok(node.name)
    }

    /// Ends the faults, group by group. Returns the time from the last return to the final result, if that waited for it.
    async fn bring_back(&mut self, mut away: Vec<Strike>, result: &Job) -> Result<Option<f64>> {
        let close = self.plan.close;
        let next_return_s = |job: &Job| close.seconds_to(job.ended_unix_ms.unwrap_or_default()) + RETURN_DELAY_S;
        let (mut return_s, mut returned_s) = (next_return_s(result), 0.0);
        // Slow boxes deliver all the same, so they go first.
        away.sort_by_key(|strike| strike.fault != Fault::Slow);
        for groups_left in (1..=usize::from(self.args.returns)).rev() {
            let group: Vec<_> = away.drain(..away.len().div_ceil(groups_left)).collect();
            self.until(return_s, |_| false).await?;
            returned_s = close.now_s();
            faults::end(self.cluster, &group).await?;
            if away.is_empty() {
                break;
            }
            return_s += RERUN_WAIT_MAX_S;
            self.until(return_s, |it| it.heard_lacking(&away).is_some()).await?;
            return_s = self.heard_lacking(&away).map_or(return_s, |(job, _)| next_return_s(job));
        }
        let (_, final_s) = self.result_lacking(&[], returned_s + RESULT_WAIT_MAX_S).await?;
        Ok(Some(final_s - returned_s).filter(|&seconds| seconds > 0.0))
    }

    async fn result_lacking(&mut self, away: &[Strike], deadline_s: f64) -> Result<(Job, f64)> {
        loop {
            let telling_s = self.plan.close.now_s() + TELLING_INTERVAL_S;
            if self.until(deadline_s.min(telling_s), |it| it.heard_lacking(away).is_some()).await? {
                return Ok(self.heard_lacking(away).expect("it was waited for").clone());
            } else if telling_s >= deadline_s {
                break;
            }
            self.tell_so_far().await?;
        }
        let jobs: Vec<Job> = self.client.get("/v1/jobs", &()).await?;
        let reason = jobs.iter().find_map(|job| job.reason.as_deref()).unwrap_or("see the boxes' logs");
        anyhow::bail!("{} lacks its result {deadline_s:.0} s after the close: {reason}", self.plan.name)
    }

    /// The first result that lacks at most these boxes' files.
    fn heard_lacking(&self, away: &[Strike]) -> Option<&(Job, f64)> {
        let is_away = |node: &String| away.iter().any(|strike| strike.node == *node);
        let will_do = |job: &Job| !job.provisional || (!away.is_empty() && job.missing_boxes.iter().all(is_away));
        self.heard.iter().find(|(job, _)| will_do(job))
    }

    /// Takes in events and deals the strikes that fall due. False if `deadline_s` came first.
    async fn until(&mut self, deadline_s: f64, is_done: impl Fn(&Self) -> bool) -> Result<bool> {
        let close = self.plan.close;
        while !is_done(self) {
            let due_s = |(index, it): (usize, &Strike)| Some((index, self.acknowledged_s.get(&it.node)? + it.at_s));
            let next = self.armed.iter().enumerate().filter_map(due_s).min_by(|a, b| a.1.total_cmp(&b.1));
            let next = next.filter(|&(_, due_s)| due_s < deadline_s);
            tokio::select! { biased;
                event = self.events.next() => match event? {
                    Event::Landed { at_s } => self.landed_s = self.landed_s.max(at_s),
                    Event::Acknowledged { node, at_s } => _ = self.acknowledged_s.insert(node, at_s),
                    Event::Heard { job, at_s } => self.heard.push((*job, at_s)),
                },
                () = sleep(close.time_until(next.map_or(deadline_s, |(_, due_s)| due_s))) => {
                    let Some((index, _)) = next else { return Ok(false) };
                    let strike = self.armed.swap_remove(index);
                    self.strike(strike).await?;
                }
            }
        }
        Ok(true)
    }

    async fn strike(&mut self, mut strike: Strike) -> Result<()> {
        let position = self.cluster.state.position(&strike.node)?;
        self.meter.update(self.cluster, position);
        if let (Some(starvation), Fault::Pause | Fault::Slow) = (&self.starvation, strike.fault) {
            starvation.release(position);
        }
        let fell_s = self.plan.close.now_s();
        match (strike.fault, self.cluster.state.nodes[position].process()) {
            // Waiting for its end would delay the next strike. The restart does that.
            (Fault::Kill, Some(process)) => process.signal(Signal::KILL)?,
            (fault, _) => self.cluster.strike(fault, &[position]).await?,
        }
        strike.at_s = self.acknowledged_s.get(&strike.node).map_or(0.0, |acknowledged_s| fell_s - acknowledged_s);
        self.falls.push(Fall { strike, fell_s });
        Ok(())
    }
}
