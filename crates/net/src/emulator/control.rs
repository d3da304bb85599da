//! Reads the emulators' counters and sets their faults.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout_at};
use xorcast_model::{NodeId, SegmentId, wire};

use super::emulator_address;
use super::record::COMMAND_V1;
use crate::{NetworkConfig, SegmentTraffic};

const TRIES_MAX: u32 = 15;
const TRY_INTERVAL: Duration = Duration::from_millis(200);

/// Each may be repeated without harm, and is answered with the segment's traffic.
#[derive(Serialize, Deserialize)]
pub enum Command {
    Report,
    Cut(NodeId, bool),
    BlockMulticast(bool),
    DelayMs(u16),
    UplinkLossPercent(u8),
}

pub struct EmulatorControl(NetworkConfig);

impl EmulatorControl {
    pub fn new(config: &NetworkConfig) -> Self {
        Self(config.clone())
    }

    /// All that the segment has carried since its emulator started.
    pub async fn traffic(&self, segment: SegmentId) -> io::Result<SegmentTraffic> {
        self.ask(segment, &Command::Report).await
    }

    /// A box that is cut off neither sends nor receives, even after a restart.
    pub async fn set_cut(&self, node: NodeId, cut: bool) -> io::Result<()> {
        self.ask(self.0.find_box(node)?.segment, &Command::Cut(node, cut)).await.map(drop)
    }

    /// Of the frames to and from other segments. At 100, its boxes hear only each other.
    pub async fn set_uplink_loss(&self, segment: SegmentId, percent: u8) -> io::Result<()> {
        self.ask(segment, &Command::UplinkLossPercent(percent)).await.map(drop)
    }

    pub async fn set_multicast_blocked(&self, segment: SegmentId, blocked: bool) -> io::Result<()> {
        self.ask(segment, &Command::BlockMulticast(blocked)).await.map(drop)
    }

    /// Every frame takes this much longer to cross the segment.
    pub async fn set_delay_ms(&self, segment: SegmentId, ms: u16) -> io::Result<()> {
        self.ask(segment, &Command::DelayMs(ms)).await.map(drop)
    }

    async fn ask(&self, segment: SegmentId, command: &Command) -> io::Result<SegmentTraffic> {
        let address = emulator_address(&self.0, segment)?;
        let any = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind(SocketAddr::new(any, 0)).await?;
        let (request, mut answer) = ([&[COMMAND_V1][..], &wire::encode(command)].concat(), [0; 256]);
        for _ in 0..TRIES_MAX {
            socket.send_to(&request, address).await?;
            if let Ok(received) = timeout_at(Instant::now() + TRY_INTERVAL, socket.recv(&mut answer)).await {
                return wire::decode(&answer[..received?]).map_err(io::Error::other);
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("the emulator at {address} does not answer")))
    }
}
