//! Has several pieces of work done, each by its own box or by a neighbour in its place. It carries out what `choice` decides.
//!
//! An attempt that stalls always gets a stand-in, whatever its peers' times and its pings say.

mod any;
mod choice;
mod volley;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{AbortHandle, OptionFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use xorcast_model::{JobError, NodeId};
use xorcast_net::{Lateness, Link};

pub use self::any::{ask_any, ask_segment};
use self::choice::Attempts;
pub use self::choice::{Assignment, Attempt, Tolerance};
pub use self::volley::Volley;
use crate::protocol::{Failure, Mishap, Outcome};

const TICK: Duration = Duration::from_millis(20);

pub struct Race<'a> {
    pub link: &'a Link,
    pub assignments: Vec<Assignment>,
    /// Otherwise work that its owner cannot do is given up.
    pub has_stand_ins: bool,
    /// `None` if the attempts' times say nothing about each other.
    pub tolerance: Option<Tolerance>,
    /// Slow answers to pings are reason enough to ask another box.
    pub pings: bool,
    /// Input that one box could not get, another could not either.
    pub is_input_alike: bool,
}

pub struct Finish<T> {
    /// For each assignment, the box that has done it, unless none could.
    pub done: Vec<Option<(NodeId, T)>>,
    pub mishaps: Vec<Mishap>,
}

enum Event<T> {
    Ended(Attempt, Outcome<T>),
    Straggles(NodeId),
}

impl<'a> Race<'a> {
    /// For pieces of work that differ too much to be judged by each other's times.
    pub fn in_turn(link: &'a Link, assignments: Vec<Assignment>, pings: bool) -> Self {
        Self { link, assignments, has_stand_ins: true, tolerance: None, pings, is_input_alike: false }
    }

    /// `start` is also told the stragglers so far. Fails only if the query is at fault.
    pub async fn run<T, F: Future<Output = Outcome<T>>>(
        self,
        start: impl FnMut(Attempt, &BTreeSet<NodeId>) -> F,
    ) -> Outcome<Finish<T>> {
        self.run_pinging_after(|| std::future::ready(()), start).await
    }

    /// For answers that pings would delay. Each attempt's box is pinged only once `is_due` has resolved.
    pub async fn run_pinging_after<T, F: Future<Output = Outcome<T>>, D: Future>(
        self,
        is_due: impl Fn() -> D,
        start: impl FnMut(Attempt, &BTreeSet<NodeId>) -> F,
    ) -> Outcome<Finish<T>> {
        let link = self.link;
        self.run_watching(|node| is_due().map(drop).then(move |()| link.straggles(node)), start).await
    }

    /// Another box is asked once `lags` has resolved for an attempt's.
    async fn run_watching<T, F: Future<Output = Outcome<T>>, L: Future>(
        self,
        lags: impl Fn(NodeId) -> L,
        mut start: impl FnMut(Attempt, &BTreeSet<NodeId>) -> F,
    ) -> Outcome<Finish<T>> {
        let Self { link, assignments, pings, .. } = self;
        let owners = Vec::from_iter(assignments.iter().map(|it| it.owner));
        let mut finish = Finish { done: owners.iter().map(|_| None).collect(), mishaps: Vec::new() };
        let (mut attempts, began) = (Attempts::new(assignments, self.has_stand_ins, self.tolerance), Instant::now());
        let (mut events, mut handles) = (FuturesUnordered::new(), BTreeMap::<usize, Vec<AbortHandle>>::new());
        let ((stall, mut stalled), mut stalls) = (mpsc::unbounded_channel(), vec![0; owners.len()]);
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let keeps_pace = |node| !pings || link.keeps_pace(node);
            let begun = attempts.begin(began.elapsed(), |it| link.is_up(it), keeps_pace, |it| link.may_hedge(it));
            for attempt @ Attempt { work, node } in begun {
                if node != owners[work] {
                    finish.mishaps.push(Mishap::StandIn { owner: owners[work], node });
                }
                let (working, stall) = (start(attempt, attempts.stragglers()), stall.clone());
                let ending = link.hedging_stall(stalls[work], working, move || _ = stall.send(attempt));
                let ending = ending.map(move |it| Event::Ended(attempt, it.unwrap_or_else(|| Err(Failure::stalled()))));
                // Whatever has made the others late may do so to this box, so each is left alone for longer.
                let patience = began.elapsed() * u32::from(node != owners[work]);
                let (patience, lags) = (OptionFuture::from((!patience.is_zero()).then(|| sleep(patience))), &lags);
                let lagging = patience.then(move |_| lags(node));
                let watch = pings.then(|| lagging.map(move |_| Event::Straggles(node)).right_future());
                for (event, handle) in [ending.left_future()].into_iter().chain(watch).map(abortable) {
                    events.push(event);
                    handles.entry(work).or_default().push(handle);
                }
            }
            if attempts.is_over() {
                return Ok(finish);
            }
            let event = tokio::select! { biased;
                Some(event) = events.next() => event.ok(),
                Some(Attempt { work, node }) = stalled.recv() => {
                    stalls[work] += 1;
                    link.note_late(node, Lateness::Severe);
                    Some(Event::Straggles(node))
                }
                _ = ticks.tick(), if attempts.needs_clock() => {
                    attempts.late(began.elapsed()).into_iter().for_each(|node| attempts.hedge(node));
                    None
                }
            };
            match event {
                Some(Event::Straggles(node)) => attempts.hedge(node),
                Some(Event::Ended(ended, Ok(done))) if attempts.succeed(ended, began.elapsed()) => {
                    handles.remove(&ended.work).into_iter().flatten().for_each(|handle| handle.abort());
                    finish.done[ended.work] = Some((ended.node, done));
                }
                Some(Event::Ended(_, Err(failure @ Failure::Job(JobError::Query(_))))) => return Err(failure),
                Some(Event::Ended(ended, Err(Failure::Job(_)))) if self.is_input_alike => attempts.give_up(ended.work),
                Some(Event::Ended(ended @ Attempt { work, node }, Err(failure))) if attempts.is_open(work) => {
                    finish.mishaps.push(Mishap::Failed { node, reason: failure.into_job_error(node).to_string() });
                    attempts.fail(ended);
                }
                _ => {}
            }
        }
    }
}

/// Who speaks for these boxes first. The first ones of a segment are the likeliest to be voters, with other work to do.
pub fn delegation(link: &Link, members: &[NodeId]) -> Assignment {
    let mut neighbours = Vec::from_iter(members.iter().rev().copied());
    neighbours.sort_by_cached_key(|&node| (!link.is_up(node), link.is_avoided(node)));
    neighbours.into()
}

/// The first is the owner.
impl From<Vec<NodeId>> for Assignment {
    fn from(neighbours: Vec<NodeId>) -> Self {
        Self { owner: neighbours[0], neighbours, bytes: 0 }
    }
}
