//! A box that starts, wakes or regains the leader compares rosters with it, before it acts on any token.
//! Either may have the newer one. A box that has had to fetch one compares with others, which may have missed it too.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use rand::seq::IteratorRandom;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, cbor};
use xorcast_net::{CallError, Class, Service};
use xorcast_node::Node;
use xorcast_node::http::Trust;

use super::Member;

/// Takes a serial number, and gives a newer roster or nothing.
const NEWER_ROSTER: Service = Service(125);
const TICK: Duration = Duration::from_millis(100);
/// The operator's push waits for a box for longer than this.
const PAUSE_MAX: Duration = Duration::from_millis(1_500);
/// For a push that was lost in a cut too short to notice.
const NEIGHBOUR_INTERVAL: Duration = Duration::from_secs(3);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// One may be faulty.
const TOLD_PER_SEGMENT: usize = 2;

/// Counts the times that the box may have missed a roster.
pub(super) struct Absences {
    leader: watch::Receiver<Option<NodeId>>,
    awake_at: Instant,
    count: u64,
    /// So many of them were before its last comparison.
    made_up: u64,
    counted: Arc<Notify>,
}

impl Absences {
    fn count(&mut self) -> u64 {
        let has_slept = std::mem::replace(&mut self.awake_at, Instant::now()).elapsed() > PAUSE_MAX;
        if self.leader.borrow_and_update().has_changed() || has_slept {
            self.count += 1;
            self.counted.notify_one();
        }
        self.count
    }
}

pub(super) struct Checker {
    member: Arc<Member>,
    node: Node,
    absences: parking_lot::Mutex<Absences>,
    /// The last box that has asked with a higher serial number than this one's.
    ahead: watch::Sender<Option<NodeId>>,
}

impl Checker {
    pub fn start(member: Arc<Member>, node: Node) -> Arc<Self> {
        let (leader, counted) = (node.catalog.leader(), Arc::default());
        let absences = Absences { leader, awake_at: Instant::now(), count: 1, made_up: 0, counted }.into();
        let checker = Arc::new(Self { member, node, absences, ahead: watch::Sender::new(None) });
        let own = checker.clone();
        checker.node.link.serve(NEWER_ROSTER, move |from, request| own.clone().give(from, request));
        checker
    }

    pub fn trust(&self) -> Trust {
        let (Self { member, node, .. }, absences) = (self, &mut *self.absences.lock());
        let is_heard = |other| other != member.file.id && node.link.incarnation(other).is_some();
        if absences.count() == absences.made_up {
            Trust::Current
        } else if absences.leader.borrow().is_some() {
            Trust::Checking
        } else if member.is_in_touch.load(Ordering::Relaxed) || node.link.grid().nodes().any(is_heard) {
            Trust::Current
        } else {
            Trust::Alone
        }
    }

    pub async fn run(&self) -> ! {
        let stay_awake = async {
            loop {
                self.absences.lock().count();
                sleep(PAUSE_MAX / 5).await;
            }
        };
        tokio::select! {
            never = stay_awake => never,
            never = self.ask_leaders() => never,
            never = self.ask_neighbours() => never,
            never = self.ask_those_ahead() => never,
            never = self.spread() => never,
        }
    }

    async fn ask_those_ahead(&self) -> ! {
        let mut ahead = self.ahead.subscribe();
        loop {
            let other = *ahead.borrow_and_update();
            futures::future::OptionFuture::from(other.map(|it| self.ask(it))).await;
            ahead.changed().await.expect("`self` holds the sender");
        }
    }

    /// Shows its serial number to its neighbours and the leader. The leader also shows it to some boxes of each segment.
    async fn spread(&self) -> ! {
        let link = &self.node.link;
        loop {
            self.member.fetched.notified().await;
            let (grid, leader) = (link.grid(), *self.node.catalog.leader().borrow());
            let up = grid.nodes().filter(|&it| it != link.id() && link.is_up(it));
            let (mut told, far): (Vec<_>, Vec<_>) =
                up.partition(|&it| grid.segment_of(it) == grid.segment_of(link.id()) || Some(it) == leader);
            if leader == Some(link.id()) {
                let segments = far.into_iter().into_group_map_by(|&it| grid.segment_of(it));
                told.extend(segments.into_values().flat_map(|it| it.into_iter().take(TOLD_PER_SEGMENT)));
            }
            let serial = cbor::encode(&self.member.roster.borrow().serial());
            let answers = link.multicall(&told, NEWER_ROSTER, Class::Control, serial);
            _ = timeout(PAUSE_MAX.mul_f64(link.slowness()), answers.count()).await;
        }
    }

    async fn ask_leaders(&self) -> ! {
        let (mut leaders, counted) = (self.node.catalog.leader(), self.absences.lock().counted.clone());
        loop {
            let (count, leader) = (self.absences.lock().count(), *leaders.borrow_and_update());
            let ask = async {
                if let Some(leader) = leader.filter(|_| self.trust() == Trust::Checking)
                    && self.ask_leader(leader).await
                {
                    self.absences.lock().made_up = count;
                    self.member.has_caught_up.store(true, Ordering::Relaxed);
                }
                if self.trust() == Trust::Current { counted.notified().await } else { sleep(TICK).await }
            };
            tokio::select! { () = ask => {}, Ok(()) = leaders.changed() => {} }
        }
    }

    /// A box can come to lead before it has asked anyone. Then the voters that chose it know best.
    async fn ask_leader(&self, leader: NodeId) -> bool {
        if leader != self.member.file.id {
            return self.ask(leader).await;
        }
        let voters = self.node.catalog.status().voters;
        let answers = FuturesUnordered::from_iter(voters.iter().filter(|&&it| it != leader).map(|&it| self.ask(it)));
        answers.filter(|&it| std::future::ready(it)).take(voters.len() / 2).count().await == voters.len() / 2
    }

    async fn ask_neighbours(&self) -> ! {
        let link = &self.node.link;
        loop {
            let grid = link.grid();
            let near = grid.nodes().filter(|&it| it != link.id() && grid.segment_of(it) == grid.segment_of(link.id()));
            let chosen = near.filter(|&it| link.is_up(it)).choose(&mut rand::rng());
            futures::future::OptionFuture::from(chosen.map(|it| self.ask(it))).await;
            sleep(NEIGHBOUR_INTERVAL.mul_f64(link.slowness())).await;
        }
    }

    /// Whether a roster is now in force that is as new as that box's.
    async fn ask(&self, other: NodeId) -> bool {
        let (member, link) = (&self.member, &self.node.link);
        let serial = member.roster.borrow().serial();
        let call = link.call(other, NEWER_ROSTER, Class::Control, cbor::encode(&serial));
        let has_it = match timeout(ANSWER_WAIT_MAX.mul_f64(link.slowness()), call).await {
            Ok(Ok(bytes)) => {
                match (!bytes.is_empty()).then(|| super::Roster::verify(bytes, &member.file.operator)).transpose() {
                    Ok(newer) => member.take_answer(newer).await,
                    Err(_) => false,
                }
            }
            // As a box of 0.6.0 says, during an upgrade.
            Ok(Err(CallError::NotServed)) => match member.contents() {
                Ok(contents) => member.ask(contents.config.api_address(&link.grid().name(other))).await,
                Err(_) => false,
            },
            _ => false,
        };
        has_it && member.until_obeyed().await.is_ok()
    }

    async fn give(self: Arc<Self>, from: NodeId, request: Bytes) -> Bytes {
        let theirs = cbor::decode::<u64>(&request).unwrap_or(0);
        if theirs > self.member.roster.borrow().serial() {
            self.ahead.send_replace(Some(from));
        }
        // A leader answers once it is sure itself. Two that both believe to lead must not wait for each other.
        let leads = || *self.node.catalog.leader().borrow() == Some(self.member.file.id);
        let give_up = Instant::now() + PAUSE_MAX;
        while leads() && self.trust() == Trust::Checking && Instant::now() < give_up {
            sleep(TICK / 10).await;
        }
        let roster = self.member.roster.borrow().clone();
        if roster.serial() <= theirs { Bytes::new() } else { roster.bytes().clone() }
    }
}
