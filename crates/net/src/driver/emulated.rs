//! A box's end of the local stream to its segment's emulator.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_model::{NodeId, SegmentId};

use super::{Addresses, Driver};
use crate::BoxConfig;
use crate::emulator::record::{self, Record};
use crate::emulator::stream::{Stream, socket_path};
use crate::protocol::Datagram;

const CONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// Boxes and emulators may be started in any order.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(30);
const FULL_STREAM_WAIT: Duration = Duration::from_millis(1);
/// What is read in one go: all that a stalled box has missed, so that it catches up before it looks at its timers.
const READS_MAX: usize = 128;

pub struct Emulated {
    me: NodeId,
    segment: SegmentId,
    emulator: SocketAddr,
    addresses: Addresses,
    /// `None` while the emulator is away, which is like a cut cable.
    stream: Option<Stream>,
    connect_at: Instant,
    received: BytesMut,
}

impl Emulated {
    pub async fn open(own: &BoxConfig, emulator: SocketAddr, addresses: Addresses) -> io::Result<Self> {
        let (started, received) = (Instant::now(), BytesMut::new());
        let mut driver =
            Self { me: own.id, segment: own.segment, emulator, addresses, stream: None, connect_at: started, received };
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
        let mut stream = UnixStream::connect(socket_path(self.emulator)).await?;
        stream.write_u16(self.me.0).await?;
        self.received.clear();
        self.stream = Some(Stream::new(stream)?);
        Ok(())
    }
}

impl Driver for Emulated {
    async fn readable(&mut self) {
        while self.stream.is_none() {
            _ = self.connect().await;
        }
        if let Some(stream) = &self.stream {
            stream.readable().await;
        }
    }

    async fn receive(&mut self, datagrams: &mut Vec<Bytes>) {
        for _ in 0..READS_MAX {
            let Some(stream) = &self.stream else { return };
            let outcome = stream.read(&mut self.received);
            datagrams.extend(record::take_all(&mut self.received).map(|record| record.datagram));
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
