//! What carries datagrams between boxes.

mod emulated;
mod udp;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::RwLock;
use tokio::sync::oneshot;
use xorcast_model::NodeId;

use crate::protocol::Datagram;
use crate::pump::Shared;
use crate::{BoxConfig, Medium, NetworkConfig};

pub struct Received {
    pub datagram: Bytes,
    /// Since it reached this box.
    pub waited: Duration,
}

impl Received {
    fn new(datagram: Bytes, arrived_at: Option<SystemTime>, now: SystemTime) -> Self {
        Self { datagram, waited: arrived_at.and_then(|at| now.duration_since(at).ok()).unwrap_or_default() }
    }
}

/// A driver loses what it cannot deliver, as a network does, and so has no errors to report.
pub trait Driver {
    /// Waits until there may be something to receive. It may be cancelled at any point.
    async fn readable(&mut self);
    /// Takes what has arrived, if anything. It waits only while a simulated box is paused.
    async fn receive(&mut self, datagrams: &mut Vec<Received>);
    async fn send(&mut self, datagrams: Vec<Datagram>);
    /// Meanwhile, frames that [may wait](crate::protocol::Header::may_wait) need not make it readable.
    fn set_dozing(&mut self, is_dozing: bool);
    /// So many multicast frames can surely wait to be received.
    fn room_frames(&self) -> usize;

    /// Joins the multicast group again, if the medium has one.
    fn rejoin(&mut self) {}
}

/// Where the boxes are, which may change while the driver runs.
#[derive(Clone, Default)]
pub struct Addresses(Arc<RwLock<BTreeMap<NodeId, BoxConfig>>>);

impl Addresses {
    pub fn replace(&self, config: &NetworkConfig) {
        *self.0.write() = config.boxes.iter().map(|config| (config.id, config.clone())).collect();
    }

    fn find<T>(&self, node: NodeId, read: impl FnOnce(&BoxConfig) -> T) -> Option<T> {
        self.0.read().get(&node).map(read)
    }
}

/// Opens the driver that `config` names, says how that went, and pumps until the link stops.
pub async fn run(
    shared: Arc<Shared>,
    config: &NetworkConfig,
    addresses: Addresses,
    opened: oneshot::Sender<io::Result<()>>,
) {
    let own = config.find_box(shared.id).expect("the protocol has checked that this box is in the grid");
    match config.segment(own.segment).expect("the configuration is valid").medium {
        Medium::Udp { group } => pump(shared, udp::Udp::open(own, group, addresses), opened).await,
        Medium::Emulated { address, .. } => {
            pump(shared, emulated::Emulated::open(own, address, addresses).await, opened).await;
        }
    }
}

async fn pump(shared: Arc<Shared>, driver: io::Result<impl Driver>, opened: oneshot::Sender<io::Result<()>>) {
    match driver {
        Ok(driver) => {
            _ = opened.send(Ok(()));
            shared.pump(driver).await;
        }
        Err(error) => _ = opened.send(Err(error)),
    }
}
