//! The emulator of one segment. Its boxes attach by a Unix socket, and other emulators reach it by UDP.

mod control;
pub mod fuzz;
mod port;
pub mod record;
mod segment;
pub mod stream;
mod troubles;

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::BytesMut;
pub use control::EmulatorControl;
use futures::StreamExt;
use futures::stream::{SelectAll, poll_fn};
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::IpMtu;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::{UdpSocket, UnixListener, UnixStream};
use tokio::sync::Notify;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, interval, sleep};
use xorcast_model::{NodeId, SegmentId, wire};

use self::port::Port;
use self::record::{COMMAND_V1, RECORDS_V1};
use self::segment::Segment;
use self::stream::{Purpose, Stream};
use self::troubles::STAMP_BYTES;
use crate::protocol::IP_AND_UDP_BYTES;
use crate::{ConfigError, Medium, NetworkConfig};

/// A busy channel delivers in batches, because waking a box costs far more than a frame does. The timer rounds this
/// up to 2 ms.
const BATCH_TIME: Duration = Duration::from_millis(1);
/// How often we look whether a box that frames wait for is ready for them.
const STALLED_BOX_INTERVAL: Duration = Duration::from_millis(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const NICENESS: i32 = -15;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const UDP_BYTES_MAX: usize = 64 << 10;

struct Emulator {
    config: NetworkConfig,
    started: Instant,
    socket: UdpSocket,
    segment: Mutex<Segment>,
    streams: Mutex<BTreeMap<NodeId, Arc<Stream>>>,
    bells: Mutex<BTreeMap<NodeId, Stream>>,
    offered: Notify,
}

fn emulator_address(config: &NetworkConfig, segment: SegmentId) -> Result<SocketAddr, ConfigError> {
    match config.segment(segment)?.medium {
        Medium::Emulated { address, .. } => Ok(address),
        Medium::Udp { .. } => Err(ConfigError(format!("segment {} is not emulated", segment.0))),
    }
}

/// By the kernel's route. Nothing is sent.
fn unfragmented_bytes_max(to: SocketAddr) -> io::Result<usize> {
    let socket = std::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect(to)?;
    Ok((getsockopt(&socket, IpMtu)? as usize).saturating_sub(IP_AND_UDP_BYTES))
}

/// Runs one segment's emulator until the future is dropped.
///
/// It is a test rig, and takes commands from whoever can reach its address. A wire does not wait for a processor, so
/// it raises the priority of the calling thread, if it is allowed to.
pub async fn run_emulator(config: NetworkConfig, segment: SegmentId) -> io::Result<()> {
    config.validate()?;
    _ = rustix::process::nice(NICENESS);
    let Medium::Emulated { address, wire_bits_per_second, loss, round_trip_ms } = config.segment(segment)?.medium
    else {
        return Err(ConfigError(format!("segment {} is not emulated", segment.0)).into());
    };
    let explain = |error: io::Error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"));
    // Other machines may know this one by an address that none of its interfaces has.
    let is_exact = address.ip().is_loopback() || address.is_ipv6();
    let local = if is_exact { address } else { (Ipv4Addr::UNSPECIFIED, address.port()).into() };
    let socket = UdpSocket::bind(local).await.map_err(explain)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let mut attaching = SelectAll::new();
    // A box takes an emulator that has only the last for an old one.
    for purpose in [Purpose::Bell, Purpose::TimedFrames, Purpose::Frames] {
        let listener = UnixListener::bind(purpose.socket_path(address)).map_err(explain)?;
        attaching
            .push(poll_fn(move |context| listener.poll_accept(context).map(Some)).map(move |it| (purpose, it)).boxed());
    }
    let mut segment = Segment::new(segment, wire_bits_per_second, loss);
    segment.far_delay = Duration::from_millis(round_trip_ms.into()) / 2;
    // One lost fragment loses a whole bundle, which would turn 2% of loss between two machines into 37%.
    let others = config.segments.iter().filter_map(|other| emulator_address(&config, other.id).ok());
    segment.bundle_bytes_max = others.flat_map(unfragmented_bytes_max).fold(segment.bundle_bytes_max, usize::min);
    segment.bundle_bytes_max = segment.bundle_bytes_max.saturating_sub(STAMP_BYTES);
    let segment = Mutex::new(segment);
    let (streams, bells, offered) = Default::default();
    let emulator = Arc::new(Emulator { config, started: Instant::now(), socket, segment, streams, bells, offered });

    let mut tasks = JoinSet::new();
    tasks.spawn(emulator.clone().hear_other_emulators());
    tasks.spawn(emulator.clone().deliver());
    let mut reports = interval(REPORT_INTERVAL);
    loop {
        tokio::select! {
            _ = reports.tick() => emulator.segment.lock().report(),
            Some((purpose, accepted)) = attaching.next() => drop(tasks.spawn(emulator.clone().hear_box(purpose, accepted?.0))),
            Some(ended) = tasks.join_next() => ended.map_err(io::Error::other)?,
        }
    }
}

impl Emulator {
    fn offer(&self, from: Option<NodeId>, bytes: &mut BytesMut) {
        let (mut segment, now) = (self.segment.lock(), self.started.elapsed());
        record::take_all(bytes).for_each(|record| segment.offer(now, from, record));
        self.offered.notify_one();
    }

    async fn hear_box(self: Arc<Self>, purpose: Purpose, mut stream: UnixStream) {
        let (Ok(node), Ok(stream)) = (stream.read_u16().await.map(NodeId), Stream::new(stream)) else { return };
        if purpose == Purpose::Bell {
            return drop(self.bells.lock().insert(node, stream));
        }
        let stream = Arc::new(stream);
        {
            let mut segment = self.segment.lock();
            segment.ports.entry(node).insert_entry(Port::new(node)).get_mut().is_timed =
                purpose == Purpose::TimedFrames;
            self.streams.lock().insert(node, stream.clone());
        }
        let mut received = BytesMut::new();
        while let Ok(has_more) = stream.read(&mut received) {
            self.offer(Some(node), &mut received);
            if has_more { yield_now().await } else { stream.readable().await }
        }
    }

    async fn hear_other_emulators(self: Arc<Self>) {
        let mut buffer = vec![0; UDP_BYTES_MAX];
        loop {
            let Ok((len, from)) = self.socket.recv_from(&mut buffer).await else { continue };
            match buffer[..len].split_first() {
                Some((&RECORDS_V1, records)) => self.offer(None, &mut records.into()),
                Some((&COMMAND_V1, command)) => {
                    let Ok(command) = wire::decode(command) else { continue };
                    let traffic = self.segment.lock().obey(command);
                    _ = self.socket.send_to(&wire::encode(&traffic), from).await;
                }
                _ => {}
            }
        }
    }

    async fn deliver(self: Arc<Self>) {
        loop {
            match self.flush() {
                (true, _) => sleep(BATCH_TIME).await,
                (false, true) => {
                    tokio::select! { () = self.offered.notified() => {}, () = sleep(STALLED_BOX_INTERVAL) => {} }
                }
                (false, false) => self.offered.notified().await,
            }
        }
    }

    /// Returns whether the channel is busy, and whether frames still wait for some box.
    fn flush(&self) -> (bool, bool) {
        let mut segment = self.segment.lock();
        let (mut streams, bells) = (self.streams.lock(), self.bells.lock());
        let now = self.started.elapsed();
        segment.depart(now, SystemTime::now());
        for (other, bundles) in std::mem::take(&mut segment.bundles) {
            let Ok(address) = emulator_address(&self.config, other) else { continue };
            for mut bundle in bundles {
                let route = [segment.id, other];
                segment.troubles.stamp(now, route, &mut bundle);
                _ = self.socket.try_send_to(&bundle, address);
            }
        }
        let boxes = segment.ports.len();
        segment.ports.retain(|node, port| {
            let Some(due) = port.due(now, boxes) else { return true };
            let bell = bells.get(node).filter(|_| port.rings);
            let is_open = streams[node].write(due).map(|written| port.note_written(now, written)).is_ok();
            bell.map(|bell| bell.write(&[0]));
            if !is_open {
                streams.remove(node);
            }
            is_open
        });
        (segment.is_busy(), segment.ports.values().any(|port| !port.is_empty()))
    }
}
