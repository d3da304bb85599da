//! Joins the reads that concurrent fetches make of one box into one call. A shard is smaller than a frame.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use xorcast_model::motion::Waiting;
use xorcast_model::{Cpu, NodeId, wire};
use xorcast_net::{Class, Link};

use crate::READ;
use crate::keeper::{Answer, Ask, answer, reply};
use crate::shelf::Shelf;

const GATHER_TIME: Duration = Duration::from_millis(2);
/// A call that expects this much leaves at once.
const CALL_BYTES_MAX: u64 = 256 << 10;

#[derive(Default)]
struct Call {
    asks: Vec<Ask>,
    waiters: Vec<oneshot::Sender<Answer>>,
    /// They end with the call, even for a fetch that hangs before it looks at the answer.
    waits: Vec<Waiting>,
    bytes: u64,
}

pub struct Asker {
    link: Link,
    shelf: Arc<Shelf>,
    cpu: Cpu,
    gathering: Mutex<BTreeMap<(NodeId, Class), Call>>,
    awaited_bytes: AtomicU64,
}

impl Asker {
    pub fn new(link: Link, shelf: Arc<Shelf>, cpu: Cpu) -> Self {
        Self { link, shelf, cpu, gathering: Mutex::default(), awaited_bytes: AtomicU64::new(0) }
    }

    /// The expected size of all answers that are on their way.
    pub fn awaited_bytes(&self) -> u64 {
        self.awaited_bytes.load(Ordering::Relaxed)
    }

    /// `None` if the box does not answer. `bytes` is the answer's expected size.
    pub async fn ask(self: Arc<Self>, node: NodeId, class: Class, ask: Ask, bytes: u64) -> Option<Answer> {
        if node == self.link.id() {
            let shelf = self.shelf.clone();
            return Some(self.cpu.brief(move || answer(&shelf, &ask)).await);
        }
        let (waiter, answer) = oneshot::channel();
        self.awaited_bytes.fetch_add(bytes, Ordering::Relaxed);
        {
            let mut gathering = self.gathering.lock();
            let call = gathering.entry((node, class)).or_default();
            call.asks.push(ask);
            call.waiters.push(waiter);
            call.waits.push(Waiting::for_call(node, READ.0));
            call.bytes += bytes;
            if call.bytes >= CALL_BYTES_MAX {
                tokio::spawn(self.clone().send(node, class, std::mem::take(call)));
            } else if call.asks.len() == 1 {
                tokio::spawn(self.clone().send_gathered(node, class));
            }
        }
        answer.await.ok()
    }

    async fn send_gathered(self: Arc<Self>, node: NodeId, class: Class) {
        tokio::time::sleep(GATHER_TIME).await;
        let call = self.gathering.lock().remove(&(node, class)).unwrap_or_default();
        self.send(node, class, call).await;
    }

    /// The call is given up when no fetch waits for it any more.
    async fn send(self: Arc<Self>, node: NodeId, class: Class, Call { asks, mut waiters, waits, bytes }: Call) {
        let answers: Vec<Answer> = tokio::select! { biased;
            _ = join_all(waiters.iter_mut().map(oneshot::Sender::closed)) => Vec::new(),
            answers = self.link.call(node, READ, class, wire::encode(&asks)) => reply(answers).unwrap_or_default(),
        };
        self.awaited_bytes.fetch_sub(bytes, Ordering::Relaxed);
        waits.into_iter().for_each(Waiting::end);
        for (waiter, answer) in waiters.into_iter().zip(answers) {
            drop(waiter.send(answer));
        }
    }
}
