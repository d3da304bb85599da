//! The link's interface, over direct calls inside one process until the protocol is in place.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use xorcast_model::{Grid, NodeId, SegmentId};

use crate::sim::Network;
use crate::*;

type Handler = Arc<dyn Fn(NodeId, Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;
type SprayHandler = Arc<dyn Fn(NodeId, Bytes) + Send + Sync>;

#[derive(Clone)]
pub struct Link {
    pub(crate) id: NodeId,
    pub(crate) run: Incarnation,
    pub(crate) network: Network,
    pub(crate) handlers: Arc<Mutex<BTreeMap<Service, Handler>>>,
    pub(crate) sprays: Arc<Mutex<BTreeMap<Service, SprayHandler>>>,
    pub(crate) health: watch::Sender<Arc<Health>>,
    pub(crate) stop: CancellationToken,
}

impl Link {
    /// Joins the network by real UDP or through the segment's emulator, as `config` says.
    pub async fn open(_config: &NetworkConfig, _keys: &KeyRing, _id: NodeId) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Replaces the peers and keys while running.
    pub fn reconfigure(&self, config: &NetworkConfig, _keys: &KeyRing) -> Result<(), ConfigError> {
        config.validate()
    }
    /// Stops the link's task and drops its handlers. Calls then fail with `Closed`.
    pub fn shut_down(&self) {
        self.stop.cancel();
        self.handlers.lock().clear();
        self.sprays.lock().clear();
    }
    pub fn id(&self) -> NodeId {
        self.id
    }
    pub fn grid(&self) -> Arc<Grid> {
        self.network.grid()
    }
    pub fn share_bits_per_second(&self, _segment: SegmentId) -> Option<u64> {
        Some(200_000_000)
    }
    /// The call starts when the future is first polled, and stops when it is dropped.
    pub fn call(
        &self,
        peer: NodeId,
        service: Service,
        _class: Class,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let link = self.clone();
        async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let Some(other) = link.network.reach(&link, peer) else {
                tokio::time::sleep(Duration::from_millis(200)).await;
                return Err(if link.stop.is_cancelled() { CallError::Closed } else { CallError::Unreachable });
            };
            let handler = other.handlers.lock().get(&service).cloned().ok_or(CallError::NotServed)?;
            let lost = async {
                while link.network.reach(&link, peer).is_some_and(|now| now.run == other.run) {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            };
            tokio::select! { biased;
                () = other.stop.cancelled() => Err(CallError::Unreachable),
                () = lost => Err(CallError::Unreachable),
                reply = handler(link.id, request) => Ok(reply),
            }
        }
        .boxed()
    }
    pub fn multicall(
        &self,
        peers: &[NodeId],
        service: Service,
        class: Class,
        request: Bytes,
    ) -> BoxStream<'static, (NodeId, Result<Bytes, CallError>)> {
        let call = |&peer: &NodeId| self.call(peer, service, class, request.clone()).map(move |reply| (peer, reply));
        peers.iter().map(call).collect::<FuturesUnordered<_>>().boxed()
    }
    /// Bit i of a frame's mask says that it is for `boxes[i]`. There are at most 64 boxes.
    pub async fn spray(&self, service: Service, _class: Class, boxes: &[NodeId], frames: Vec<(u64, Bytes)>) {
        tokio::time::sleep(Duration::from_millis(1)).await;
        for (i, &peer) in boxes.iter().enumerate() {
            let Some(handler) =
                self.network.reach(self, peer).and_then(|other| other.sprays.lock().get(&service).cloned())
            else {
                continue;
            };
            frames.iter().filter(|(mask, _)| mask >> i & 1 == 1).for_each(|(_, frame)| handler(self.id, frame.clone()));
        }
    }
    /// `handler` runs on the link's own task, so it must be quick.
    pub fn on_spray(&self, service: Service, handler: impl Fn(NodeId, Bytes) + Send + Sync + 'static) {
        self.sprays.lock().insert(service, Arc::new(handler));
    }
    /// Each request runs as a task, which is aborted if its caller gives up.
    pub fn serve<F: Future<Output = Bytes> + Send + 'static>(
        &self,
        service: Service,
        handler: impl Fn(NodeId, Bytes) -> F + Send + Sync + 'static,
    ) {
        self.handlers.lock().insert(service, Arc::new(move |from, request| handler(from, request).boxed()));
    }
    pub fn is_up(&self, node: NodeId) -> bool {
        self.grid().members.contains_key(&node) && !self.health.borrow().down.contains(&node)
    }
    pub fn health(&self) -> watch::Receiver<Arc<Health>> {
        self.health.subscribe()
    }
    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.network.reach(self, node).map(|other| other.run)
    }
    pub fn multicast_is_failing(&self) -> bool {
        false
    }
    pub fn counters(&self) -> Counters {
        Counters::default()
    }
}

/// Runs one segment's emulator until the future is dropped.
pub async fn run_emulator(_config: NetworkConfig, _segment: SegmentId) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Reads the emulators' counters and sets their faults.
pub struct EmulatorControl(());

impl EmulatorControl {
    pub fn new(_config: &NetworkConfig) -> Self {
        Self(())
    }
    pub async fn traffic(&self, _segment: SegmentId) -> io::Result<SegmentTraffic> {
        Err(io::ErrorKind::Unsupported.into())
    }
    pub async fn set_cut(&self, _node: NodeId, _cut: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    pub async fn set_multicast_blocked(&self, _segment: SegmentId, _blocked: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
