//! A box's end of the local stream to its segment's emulator.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use bytes::BytesMut;
use futures::future::OptionFuture;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_model::{NodeId, SegmentId};

use super::{Addresses, Driver, Received};
use crate::BoxConfig;
use crate::emulator::record::{self, Record};
use crate::emulator::stream::{Purpose, Stream};
use crate::protocol::Datagram;

const CONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// Boxes and emulators may be started in any order.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(30);
const FULL_STREAM_WAIT: Duration = Duration::from_millis(1);
/// What is read in one go: all that a stalled box has missed, so that it catches up before it looks at its timers.
const READS_MAX: usize = 64;
/// The emulator keeps so many for a box that is not reading.
const ROOM_FRAMES: usize = 1400;

pub struct Emulated {
    me: NodeId,
    segment: SegmentId,
    emulator: SocketAddr,
    addresses: Addresses,
    /// `None` while the emulator is away, which is like a cut cable.
    stream: Option<Stream>,
    /// The emulator of 0.8.0 has none, so there every frame wakes us.
    bell: Option<Stream>,
    connect_at: Instant,
    received: BytesMut,
    /// Of the frames that come next.
    arrived_at: Option<SystemTime>,
}

impl Emulated {
    pub async fn open(own: &BoxConfig, emulator: SocketAddr, addresses: Addresses) -> io::Result<Self> {
        let (started, (stream, bell, received, arrived_at)) = (Instant::now(), Default::default());
        let mut driver = Self {
            me: own.id,
            segment: own.segment,
            emulator,
            addresses,
            stream,
            bell,
            connect_at: started,
            received,
            arrived_at,
        };
        while let Err(error) = driver.connect().await {
            if started.elapsed() > CONNECT_TIME_MAX {
                return Err(io::Error::new(error.kind(), format!("no emulator for {emulator} runs here: {error}")));
            }
        }
        Ok(driver)
    }

    async fn connect(&mut self) -> io::Result<()> {
        sleep_until(self.connect_at).await;
        self.connect_at = Instant::now() + CONNECT_INTERVAL;
        self.bell = self.attach(Purpose::Bell).await.ok();
        self.received.clear();
        self.arrived_at = None;
        self.stream =
            Some(self.attach(if self.bell.is_some() { Purpose::TimedFrames } else { Purpose::Frames }).await?);
        Ok(())
    }

    async fn attach(&self, purpose: Purpose) -> io::Result<Stream> {
        let mut stream = UnixStream::connect(purpose.socket_path(self.emulator)).await?;
        stream.write_u16(self.me.0).await?;
        Stream::new(stream)
    }
}

impl Driver for Emulated {
    async fn readable(&mut self) {
        while self.stream.is_none() {
            _ = self.connect().await;
        }
        match (&self.stream, &self.bell) {
            (Some(stream), Some(bell)) => {
                tokio::select! { biased; () = stream.readable() => {}, () = bell.readable() => {} }
            }
            (stream, _) => _ = OptionFuture::from(stream.as_ref().map(Stream::readable)).await,
        }
    }

    async fn receive(&mut self, datagrams: &mut Vec<Received>) {
        if self.bell.as_ref().is_some_and(|bell| bell.read(&mut BytesMut::new()).is_err()) {
            (self.stream, self.bell) = (None, None);
        }
        for _ in 0..READS_MAX {
            let Some(stream) = &self.stream else { return };
            let outcome = stream.read(&mut self.received);
            let now = SystemTime::now();
            for record in record::take_all(&mut self.received) {
                match record.arrival_time() {
                    Some(at) => self.arrived_at = Some(at),
                    None => datagrams.push(Received::new(record.datagram, self.arrived_at, now)),
                }
            }
            if self.received.is_empty() {
                // Gives back the room that a burst took.
                self.received = BytesMut::new();
            }
            match outcome {
                Ok(true) => {}
                Ok(false) => return,
                Err(_) => self.stream = None,
            }
        }
    }

    fn set_dozing(&mut self, is_dozing: bool) {
        if self.stream.as_mut().is_some_and(|stream| stream.0.set_waking(!is_dozing || self.bell.is_none()).is_err()) {
            self.stream = None;
        }
    }

    fn room_frames(&self) -> usize {
        ROOM_FRAMES
    }

    async fn send(&mut self, datagrams: Vec<Datagram>) {
        let mut bytes =
            Vec::with_capacity(datagrams.iter().map(|datagram| record::HEAD_BYTES + datagram.bytes.len()).sum());
        for Datagram { to, bytes: datagram, .. } in datagrams {
            let segment = to.map_or(Some(self.segment), |node| self.addresses.find(node, |config| config.segment));
            segment.inspect(|&segment| Record { to, segment, datagram: datagram.into() }.write(&mut bytes));
        }
        let mut rest = &bytes[..];
        while let Some(stream) = self.stream.as_ref().filter(|_| !rest.is_empty()) {
            match stream.write(rest) {
                Ok(0) => sleep(FULL_STREAM_WAIT).await,
                Ok(written) => rest = &rest[written..],
                Err(_) => self.stream = None,
            }
        }
    }
}
