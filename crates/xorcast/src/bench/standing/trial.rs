//! One window on this machine, from its first file to its final result: strikes boxes on time, and notes what happens.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use rustix::process::Signal;
use tokio::time::sleep;
use xorcast_node::api::{Job, Status};

use super::clock::Close;
use super::collectors::{Drafts, backlog, landing_s};
use super::events::{Event, Events};
use super::further::Further;
use super::meter::{Meter, Reading};
use super::outcome::{Fall, SegmentOutcome};
use crate::bench::Args;
use crate::bench::faults::{self, Strike};
use crate::client::Client;
use crate::cluster::{Cluster, Fault};

/// Before the close: when the leader is looked up and the faults are drawn, and when the meters are read.
const DRAW_S: f64 = -2.0;
const READING_S: f64 = -0.2;
const FAULT_SPAN_S: f64 = 0.5;
/// From a provisional result's commit to the next return. Every machine has heard of it by then.
const RETURN_DELAY_S: f64 = 2.0;
/// The next boxes return after this long even if those before them are in no result yet.
const RERUN_WAIT_MAX_S: f64 = 15.0;
const RESULT_WAIT_MAX_S: f64 = 600.0;

pub struct Plan {
    /// Of the table and of the schedule.
    pub name: String,
    pub close: Close,
    /// The boxes that may be struck, on any machine.
    pub targets: Vec<String>,
    pub seed: u64,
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
    landed_s: f64,
    acknowledged_s: BTreeMap<String, f64>,
    heard: Vec<(Job, f64)>,
}

impl<'a> Trial<'a> {
    pub fn new(
        args: &'a Args,
        plan: &'a Plan,
        cluster: &'a mut Cluster,
        client: &'a Client,
        meter: &'a mut Meter,
    ) -> Self {
        let events = Events::new(cluster.state.nodes.len());
        let (armed, falls, acknowledged_s, heard) = Default::default();
        Self { args, plan, cluster, client, meter, events, armed, falls, landed_s: 0.0, acknowledged_s, heard }
    }

    /// Returns with every box mended, and with the outcome for each of this machine's segments. And with the further jobs.
    pub async fn run(mut self, drafts: Drafts) -> Result<(Vec<SegmentOutcome>, Vec<Job>)> {
        let (args, Plan { name, close, .. }) = (self.args, self.plan);
        let at_opening = self.meter.read(self.cluster).await?;
        drafts.deliver(*close, &self.events);

        let is_early = args.early_faults;
        self.until(if is_early { landing_s(args, 1) - args.file_gap / 3.0 } else { DRAW_S }, |_| false).await?;
        let leader = self.client.get::<Status>("/v1/status", &()).await?.leader;
        let strikes = self.draw(leader.clone());
        self.listen(&strikes, leader.as_ref())?;
        self.armed = strikes.iter().filter(|it| self.cluster.state.position(&it.node).is_ok()).cloned().collect();
        while let Some(strike) = self.armed.pop_if(|_| is_early) {
            self.strike(strike).await?;
        }

        self.until(READING_S, |_| false).await?;
        let at_close = self.meter.read(self.cluster).await?;
        let is_healthy = |node: &str| !is_early || strikes.iter().all(|it| it.node != node);
        let healthy: Vec<_> = self.cluster.state.nodes.iter().filter(|it| is_healthy(&it.name)).cloned().collect();
        let backlogs: Vec<_> = healthy.iter().map(|node| backlog(&node.spool_dir.join(name))).collect();
        let (job, result_s) = self.result_lacking(if is_early { &strikes } else { &[] }, RESULT_WAIT_MAX_S).await?;
        let at_result = self.meter.read(self.cluster).await?;

        let (mut at_end, mut return_to_final_s) = (at_result.clone(), None);
        if is_early {
            return_to_final_s = self.bring_back(strikes.clone(), &job).await?;
        }
        let further_jobs = Further { args, table: name, client: self.client }.results(*close).await?;
        if is_early || !further_jobs.is_empty() {
            at_end = self.meter.read(self.cluster).await?;
        }
        self.armed.clear();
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
                return_to_final_s,
                faults: self.falls.iter().filter(is_here).cloned().collect(),
                from_close: used(&at_close, &at_result),
                whole_window: used(&at_opening, &at_end),
            }
        };
        Ok((self.cluster.state.emulators.iter().map(|it| it.segment).enumerate().map(outcome).collect(), further_jobs))
    }

    /// Every machine draws the same.
    fn draw(&self, leader: Option<String>) -> Vec<Strike> {
        let (args, Plan { targets, seed, .. }) = (self.args, self.plan);
        let is_left_to_chance = args.early_faults && !args.strike_leader;
        let targets = targets.iter().filter(|&node| is_left_to_chance || Some(node) != leader.as_ref()).cloned();
        let span_s = args.fault_span.unwrap_or(FAULT_SPAN_S);
        let mut strikes = faults::draw(targets.collect(), &args.fault_kinds, args.faults, span_s, *seed);
        if let Some((leader, index)) = leader.filter(|_| args.strike_leader).zip(seed.checked_rem(strikes.len() as u64))
        {
            strikes[index as usize].node = leader;
        }
        strikes
    }

    /// Not on the leader, which would hear first, unless there is no other box.
    fn listen(&self, strikes: &[Strike], leader: Option<&String>) -> Result<()> {
        let spared = self.cluster.state.nodes.iter().filter(|node| strikes.iter().all(|it| it.node != node.name));
        let (leaders, others): (Vec<_>, Vec<_>) = spared.partition(|node| Some(&node.name) == leader);
        let node = others.into_iter().choose(&mut rand::rng()).or(leaders.first().copied());
        let node = node.context("the faults leave this machine no box to wait on")?.clone();
        self.events.listen(self.cluster.client()?, node, &self.plan.name, self.args.early_faults, self.plan.close);
        Ok(())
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
        if self.until(deadline_s, |it| it.heard_lacking(away).is_some()).await? {
            return Ok(self.heard_lacking(away).expect("it was waited for").clone());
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
