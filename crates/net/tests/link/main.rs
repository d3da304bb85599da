//! The link as its users see it. All but `drivers` run on the in-memory network, under a paused clock.

mod cables;
mod calls;
mod chaos;
mod crowds;
mod dozing;
mod drivers;
mod flow;
mod health;
mod limits;
mod multicast;
mod overload;
mod relay;
mod security;
mod stalls;
mod thin;
mod urgency;

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use xorcast_model::{Grid, NodeId, SegmentId};
use xorcast_net::sim::{Conditions, Network};
use xorcast_net::{Link, Service};

/// Replies with the request.
const ECHO: Service = Service(1);
/// Replies with the request's digest.
const DIGEST: Service = Service(2);
/// Replies with as many bytes as the request says.
const PULL: Service = Service(3);
/// For a test's own handler.
const OWN: Service = Service(4);

struct Rig {
    network: Network,
    links: Vec<Link>,
}

impl Rig {
    /// A grid that has had time to settle.
    async fn new(segments: u16, boxes: u16) -> Self {
        let rig = Self::on(Network::new(Grid::uniform(segments, boxes), 1));
        sleep_ms(2000).await;
        rig
    }

    fn on(network: Network) -> Self {
        Self { links: network.grid().nodes().map(|node| serving(network.attach(node))).collect(), network }
    }

    fn restart(&mut self, index: u16) {
        self.links[usize::from(index)] = serving(self.network.attach(NodeId(index)));
    }

    fn lose(&self, loss: f64) {
        self.network.set_conditions(Conditions { loss, ..Conditions::default() });
    }

    fn airtime(&self) -> xorcast_net::Airtime {
        self.network.traffic(SegmentId(0)).by_class
    }
}

fn serving(link: Link) -> Link {
    link.serve(ECHO, async |_, request| request);
    link.serve(DIGEST, async |_, request| digest(&request));
    link.serve(PULL, async |_, request| vec![7; u32::from_be_bytes(request[..].try_into().unwrap()) as usize].into());
    link
}

fn pull(bytes: u32) -> Bytes {
    Bytes::copy_from_slice(&bytes.to_be_bytes())
}

fn digest(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(ring::digest::digest(&ring::digest::SHA256, bytes).as_ref())
}

fn noise(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes.into()
}

fn nodes(range: std::ops::Range<u16>) -> Vec<NodeId> {
    range.map(NodeId).collect()
}

async fn sleep_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

/// The result, and the simulated milliseconds that it took.
async fn timed<T>(work: impl Future<Output = T>) -> (T, u128) {
    let start = tokio::time::Instant::now();
    (work.await, start.elapsed().as_millis())
}
