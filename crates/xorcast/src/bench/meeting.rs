//! Keeps several machines in step, beside the grid under test, so that its troubles cost no figures.
//!
//! The machine with the first segment is the host, on the TCP port of that segment's emulator. Each segment leaves a note, and
//! every machine gets them all. The notes are only figures: what a machine does is fixed by its own command line.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use xorcast_model::{Digest, SegmentId};
use xorcast_net::Medium;

use crate::cluster::{Cluster, TemporaryCluster};
use crate::host::now_unix_ms;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const GREETING_WAIT_MAX: Duration = Duration::from_secs(5);
/// Another machine may be making, ingesting or checking a great deal of data.
pub const OTHERS_WAIT_MAX: Duration = Duration::from_secs(1800);

pub struct Meeting {
    /// This machine's segments.
    here: Vec<SegmentId>,
    is_host: bool,
    /// The host has all other machines, and they have the host.
    peers: Vec<Peer>,
    /// When the last notes were complete, by the host's clock.
    met_unix_ms: i64,
}

struct Peer {
    stream: Framed<TcpStream, LengthDelimitedCodec>,
    /// It came before it was asked for. No second one can, as the first awaits an answer.
    early: Option<BytesMut>,
}

/// The grid's fingerprint, and the machine's segments.
type Greeting = (Digest, Vec<SegmentId>);

impl Meeting {
    pub async fn open(cluster: &Cluster) -> Result<Self> {
        let (segments, grid) = (&cluster.config.network.segments, cluster.client()?.fingerprint());
        let here = Vec::from_iter(cluster.state.emulators.iter().map(|it| it.segment));
        let awaited = BTreeSet::from_iter(segments.iter().map(|it| it.id).filter(|it| !here.contains(it)));
        let Medium::Emulated { address, .. } = segments[0].medium else { bail!("the segments must be emulated") };
        let is_host = here.contains(&segments[0].id);
        let peers = match is_host {
            _ if awaited.is_empty() => Vec::new(),
            true => patiently(welcome(address, grid, awaited)).await?,
            false => vec![patiently(visit(address, (grid, here.clone()))).await?],
        };
        Ok(Self { here, is_host, peers, met_unix_ms: 0 })
    }

    pub fn is_alone(&self) -> bool {
        self.peers.is_empty()
    }

    /// Whether this machine has the first segment.
    pub fn is_host(&self) -> bool {
        self.is_host
    }

    /// Takes a note for each of this machine's segments, and returns those of all segments, in order.
    pub async fn share<T: Serialize + DeserializeOwned>(&mut self, notes: Vec<T>) -> Result<Vec<T>> {
        if self.is_alone() {
            return Ok(notes);
        }
        let mut notes = Vec::from_iter(self.here.iter().copied().zip(notes));
        if self.is_host {
            let others = patiently(try_join_all(self.peers.iter_mut().map(Peer::hear::<Vec<_>>))).await?;
            notes.extend(others.into_iter().flatten());
            notes.sort_by_key(|(segment, _)| *segment);
            let all = encode(&(now_unix_ms(), &notes))?;
            patiently(try_join_all(self.peers.iter_mut().map(|peer| peer.say(all.clone())))).await?;
            // As the others read them, to the last digit.
            (self.met_unix_ms, notes) = serde_json::from_slice(&all)?;
        } else {
            patiently(self.peers[0].say(encode(&notes)?)).await?;
            (self.met_unix_ms, notes) = patiently(self.peers[0].hear()).await?;
        }
        Ok(notes.into_iter().map(|(_, note)| note).collect())
    }

    /// Takes one note for this machine, and returns those of all machines, in order.
    pub async fn share_one<T: Serialize + DeserializeOwned>(&mut self, note: T) -> Result<Vec<T>> {
        let notes = [Some(note)].into_iter().chain(self.here.iter().skip(1).map(|_| None)).collect();
        Ok(self.share(notes).await?.into_iter().flatten().collect())
    }

    /// Runs `work`, unless another machine stops first. Its boxes have then gone too.
    pub async fn unless_left<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! { biased;
            outcome = work => outcome,
            Err(error) = try_join_all(self.peers.iter_mut().map(Peer::watch)) => Err(error),
        }
    }

    /// Returns once every machine has come this far.
    pub async fn wait_for_all(&mut self) -> Result<()> {
        self.share(vec![(); self.here.len()]).await.map(drop)
    }

    /// When the last notes were shared, which is the same time on every machine.
    pub fn met_unix_ms(&self) -> i64 {
        if self.is_alone() { now_unix_ms() } else { self.met_unix_ms }
    }

    /// No box stops while a machine still needs the grid, and no new grid meets the old one's boxes.
    pub async fn part(&mut self, cluster: TemporaryCluster) -> Result<()> {
        self.wait_for_all().await?;
        drop(cluster);
        self.wait_for_all().await
    }

    /// Waits until `delay` after the last notes were shared, which is the same moment on every machine.
    pub async fn moment(&self, delay: Duration) -> Instant {
        if self.is_alone() {
            return Instant::now();
        }
        let since = Duration::from_millis((now_unix_ms() - self.met_unix_ms).max(0) as u64);
        let moment = Instant::now() + delay - since;
        tokio::time::sleep_until(moment).await;
        moment
    }
}

async fn welcome(address: SocketAddr, grid: Digest, mut awaited: BTreeSet<SegmentId>) -> Result<Vec<Peer>> {
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let mut peers = Vec::new();
    while !awaited.is_empty() {
        let mut peer = Peer::new(listener.accept().await?.0)?;
        if let Ok(Ok((fingerprint, segments))) = timeout(GREETING_WAIT_MAX, peer.hear::<Greeting>()).await
            && fingerprint == grid
        {
            if let Some(twice) = segments.iter().find(|segment| !awaited.remove(segment)) {
                bail!("two machines run segment {}", twice.0);
            }
            peers.push(peer);
        }
    }
    Ok(peers)
}

async fn visit(address: SocketAddr, greeting: Greeting) -> Result<Peer> {
    let mut host = loop {
        match TcpStream::connect(address).await {
            Ok(stream) => break Peer::new(stream)?,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    };
    host.say(encode(&greeting)?).await.map(|()| host)
}

async fn patiently<T>(exchange: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(OTHERS_WAIT_MAX, exchange).await.context("the other machines have not come")?
}

fn encode(message: &impl Serialize) -> Result<Bytes> {
    Ok(serde_json::to_vec(message)?.into())
}

impl Peer {
    const GONE: &str = "another machine has stopped: see what it printed";

    fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream: Framed::new(stream, LengthDelimitedCodec::new()), early: None })
    }

    async fn say(&mut self, message: Bytes) -> Result<()> {
        self.stream.send(message).await.context(Self::GONE)
    }

    async fn next(&mut self) -> Result<BytesMut> {
        self.stream.next().await.context(Self::GONE)?.context(Self::GONE)
    }

    async fn watch(&mut self) -> Result<()> {
        loop {
            self.early = Some(self.next().await?);
        }
    }

    async fn hear<T: DeserializeOwned>(&mut self) -> Result<T> {
        let message = match self.early.take() {
            Some(message) => message,
            None => self.next().await?,
        };
        serde_json::from_slice(&message).context("the machines run different commands")
    }
}
