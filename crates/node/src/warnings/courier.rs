//! Visits a receiver, through another box if this one cannot reach it. That box reads what the receiver holds, and asks back
//! what to write, so it needs to know nothing of warnings.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use xorcast_model::{NodeId, cbor};
use xorcast_net::Class;
use xorcast_warn::{Held, Notice, Plan, READ_TIME_MAX, Receiver, VISIT_TIME_MAX};

use crate::Node;
use crate::services::WARNING_ERRANDS;

/// So many boxes try to connect after each failure. All have their turn.
const TRIED_AT_ONCE: usize = 8;
const TRIAL_TIME_MAX: Duration = Duration::from_secs(5);
/// For an errand to cross the grid and back. The box that runs it may hang though it answers pings.
const TRAVEL_TIME_MAX: Duration = Duration::from_secs(10);

type Question = (Held, oneshot::Sender<Vec<Notice>>);

#[derive(Encode, Decode)]
#[cbor(flat)]
enum Errand {
    #[n(0)]
    Connect(#[n(0)] Receiver),
    /// With the number by which it asks back.
    #[n(1)]
    Visit(#[n(0)] Receiver, #[n(1)] u64, #[n(2)] Option<Plan>),
    #[n(2)]
    Advise(#[n(0)] u64, #[n(1)] Held),
}

/// The visits that have yet to ask back, by number.
#[derive(Default)]
pub(crate) struct Errands {
    last: AtomicU64,
    open: Mutex<BTreeMap<u64, oneshot::Sender<Question>>>,
}

/// The box that visits one receiver. It stays until a visit fails.
pub(super) struct Courier<'a> {
    node: &'a Node,
    receiver: &'a Receiver,
    chosen: NodeId,
    /// None of these is tried again until all others have been.
    failed: BTreeSet<NodeId>,
}

pub(super) fn serve(node: &Node) {
    let own = node.clone();
    node.link.serve(WARNING_ERRANDS, move |from, request| {
        let node = own.clone();
        async move {
            let Ok(errand) = node.cpu.brief(move || cbor::decode_compressed(&request)).await else {
                return Bytes::new();
            };
            let outcome = node.run_errand(from, errand).await;
            node.cpu.brief(move || cbor::encode_compressed(&outcome)).await
        }
    });
}

impl Node {
    /// Only advice has notices.
    async fn run_errand(&self, from: NodeId, errand: Errand) -> Result<Vec<Notice>, String> {
        match errand {
            Errand::Connect(receiver) => xorcast_warn::connect(&receiver).await.map(|()| Vec::new()),
            Errand::Visit(receiver, number, plan) => {
                let advise = |held| Box::pin(self.send_errand(from, Errand::Advise(number, held)));
                let plan = plan.unwrap_or_default();
                // Libraries read what the receiver says, and that must never end a box.
                let visit = AssertUnwindSafe(xorcast_warn::visit(&receiver, &plan, advise)).catch_unwind().await;
                visit.unwrap_or_else(|_| Err("its answer cannot be read".into())).map(|()| Vec::new())
            }
            Errand::Advise(number, held) => {
                let (open, (reply, advice)) = (self.watches.errands.open.lock().remove(&number), oneshot::channel());
                _ = open.map(|it| it.send((held, reply)));
                advice.await.map_err(|_| "the box that judges may no longer lead".to_owned())
            }
        }
    }

    fn send_errand(&self, to: NodeId, errand: Errand) -> futures::future::BoxFuture<'_, Result<Vec<Notice>, String>> {
        Box::pin(async move {
            if to == self.link.id() {
                return self.run_errand(to, errand).await;
            }
            let request = self.cpu.brief(move || cbor::encode_compressed(&errand)).await;
            let reply = self.link.call(to, WARNING_ERRANDS, Class::Plain, request).await.ok();
            let outcome = self.cpu.brief(move || cbor::decode_compressed(&reply?).ok()).await;
            outcome.unwrap_or_else(|| Err(format!("{} has not answered", self.link.grid().name(to))))
        })
    }
}

impl<'a> Courier<'a> {
    pub fn new(node: &'a Node, receiver: &'a Receiver) -> Self {
        Self { node, receiver, chosen: node.link.id(), failed: BTreeSet::new() }
    }

    /// `advise` says what to write, or gives nothing if this box may no longer speak.
    pub async fn visit<F>(&self, plan: Plan, advise: impl FnOnce(Held) -> F) -> Result<(), String>
    where
        F: Future<Output = Option<Vec<Notice>>>,
    {
        let (errands, (asks, question)) = (&self.node.watches.errands, oneshot::channel());
        let number = errands.last.fetch_add(1, Ordering::Relaxed);
        errands.open.lock().retain(|_, it| !it.is_closed());
        errands.open.lock().insert(number, asks);
        let travel = TRAVEL_TIME_MAX.mul_f64(self.node.link.slowness());
        let answer = async {
            if let Ok(Ok((held, reply))) = timeout(READ_TIME_MAX + travel, question).await {
                _ = advise(held).await.map(|notices| reply.send(notices));
                sleep(VISIT_TIME_MAX + travel).await;
            }
        };
        let errand = Errand::Visit(self.receiver.clone(), number, Some(plan));
        tokio::select! { biased;
            outcome = self.node.send_errand(self.chosen, errand) => outcome.map(drop),
            () = answer => Err(format!("{} has not answered", self.node.link.grid().name(self.chosen))),
        }
    }

    /// After a failure, the first other box that can connect takes over. If none can, this box tries again.
    pub async fn replace(&mut self) {
        let (node, receiver) = (self.node, self.receiver);
        let (link, grid) = (&node.link, node.link.grid());
        // A firewall or a route mostly treats a segment's boxes alike.
        let by_turn = |segment| grid.nodes_on(segment).filter(|&it| link.is_up(it)).enumerate();
        let mut all = Vec::from_iter(grid.segments().into_iter().flat_map(by_turn));
        all.sort_unstable_by_key(|&(turn, it)| (it != link.id(), turn, it));
        self.failed.insert(self.chosen);
        if all.iter().all(|it| self.failed.contains(&it.1)) {
            self.failed = [self.chosen].into();
        }
        let tried =
            Vec::from_iter(all.iter().map(|it| it.1).filter(|it| !self.failed.contains(it)).take(TRIED_AT_ONCE));
        let connect = async |it| (it, node.send_errand(it, Errand::Connect(receiver.clone())).await);
        let mut trials = FuturesUnordered::from_iter(tried.iter().copied().map(connect));
        let first = async {
            while let Some((it, outcome)) = trials.next().await {
                if outcome.is_ok() {
                    return Some(it);
                }
                self.failed.insert(it);
            }
            None
        };
        let found = timeout(TRIAL_TIME_MAX, first).await.ok().flatten();
        self.failed.extend(tried.iter().filter(|_| found.is_none()));
        self.chosen = found.unwrap_or(link.id());
    }
}
