//! A member's part in one wave: build its streams, send its XORs, decode the others'.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xorcast_coding::{Decoder, Gap, Mask, Schedule, SideInformation, encode};
use xorcast_model::{Digest, NodeId, Shuffle, wire};
use xorcast_net::{Class, SPRAY_BYTES_MAX};
use xxhash_rust::xxh3::xxh3_64;

use super::lengths::offer;
use super::stage::StageState;
use super::streams::Streams;
use super::{Shared, spawn_until, task};
use crate::protocol::*;

/// A packet is its wave's tag, its number in the sender's transmission, and the XOR.
const TAG_BYTES: usize = 4;
const HEADER_BYTES: usize = TAG_BYTES + 3;
const PACKET_BYTES: usize = SPRAY_BYTES_MAX - HEADER_BYTES;
/// Packets wait only while the schedule is worked out. More than this, about 4 MB, are dropped and repaired.
const PACKETS_QUEUED_MAX: usize = 3000;
/// A stage has two waves under way. Others have lost their coordinator, and only hold memory.
const OPEN_WAVES_MAX: usize = 3;
/// How long after its own part a member expects a wave to go on, if nobody says that it is over.
const UNLED_TIME_MAX: Duration = Duration::from_millis(700);
const GO_WAIT_MAX: Duration = Duration::from_secs(1);

type Tag = [u8; TAG_BYTES];
type Packet = (NodeId, usize, Vec<u8>);

fn tag(wave: WaveId) -> Tag {
    (xxh3_64(&wire::encode(&wave)) as u32).to_le_bytes()
}

/// The waves that this box is in, from their order until its task is reported.
#[derive(Default)]
pub struct Waves(Mutex<BTreeMap<Tag, Arc<Wave>>>);

struct Wave {
    order: WaveOrder,
    held_lengths: OnceLock<Vec<u32>>,
    lengths: Mutex<Option<oneshot::Sender<Lengths>>>,
    begun: CancellationToken,
    load: SetOnce<Load>,
    packets: mpsc::Sender<Packet>,
    on_air: CancellationToken,
    sent: CancellationToken,
    closed: CancellationToken,
    lagging: OnceLock<Mask>,
    task_cancelled: CancellationToken,
}

/// What a wave's packets brought for this box's task.
pub struct Received {
    pub decoder: Decoder,
    pub gaps: Vec<Gap>,
    /// For each batch, the members that its stream came from. None did if the schedule left it out.
    pub senders: Vec<Mask>,
    /// Members that are not worth asking for what is missing.
    pub lagging: Mask,
    pub first_stream: u32,
}

fn not_open() -> Failure {
    Failure::of_box("the wave is not open here")
}

impl Waves {
    fn get(&self, id: WaveId) -> Option<Arc<Wave>> {
        self.0.lock().get(&tag(id)).filter(|wave| wave.order.id == id).cloned()
    }

    pub fn held_lengths(&self, id: WaveId) -> Outcome<Vec<u32>> {
        self.get(id).and_then(|wave| wave.held_lengths.get().cloned()).ok_or_else(not_open)
    }

    pub async fn go(&self, go: Go) -> Outcome<Load> {
        let wave = self.get(go.wave).ok_or_else(not_open)?;
        if wave.lengths.lock().take().is_some_and(|waiting| waiting.send(go.lengths).is_ok()) {
            wave.begun.cancel();
        }
        wave.sent.run_until_cancelled(wave.load.wait()).await;
        wave.load.get().copied().ok_or_else(|| Failure::of_box("the wave was abandoned"))
    }

    pub async fn drain(&self, id: WaveId) -> bool {
        let Some(wave) = self.get(id) else { return false };
        // Calls are not ordered, so `Go` may still be on its way.
        if timeout(GO_WAIT_MAX, wave.begun.cancelled()).await.is_ok() {
            wave.sent.cancelled().await;
        }
        wave.begun.is_cancelled()
    }

    pub fn close(&self, close: Close) -> bool {
        self.get(close.wave).is_some_and(|wave| {
            wave.lagging.get_or_init(|| close.lagging);
            wave.close();
            wave.begun.is_cancelled()
        })
    }

    /// Closes a stage's waves for a new coordinator, in case their leads were lost with the old one.
    pub async fn close_all(&self, stage: Digest) {
        let waves: Vec<_> = self.0.lock().values().filter(|wave| wave.order.stage.key == stage).cloned().collect();
        let see_out = |wave: Arc<Wave>| async move {
            if wave.begun.is_cancelled() {
                wave.sent.cancelled().await;
                drop(timeout(UNLED_TIME_MAX, wave.closed.cancelled()).await);
            }
            wave.close();
        };
        join_all(waves.into_iter().map(see_out)).await;
    }

    pub fn cancel_task(&self, id: WaveId) {
        self.get(id).inspect(|wave| wave.task_cancelled.cancel());
    }

    /// A packet that is late, or finds its wave's queue full, counts as lost.
    pub fn deliver(&self, from: NodeId, packet: &[u8]) {
        if let Some((&[t0, t1, t2, t3, n0, n1, n2], xor)) = packet.split_first_chunk::<HEADER_BYTES>()
            && let Some(wave) = self.0.lock().get(&[t0, t1, t2, t3])
        {
            _ = wave.packets.try_send((from, u32::from_le_bytes([n0, n1, n2, 0]) as usize, xor.to_vec()));
        }
    }

    fn insert(&self, wave: Arc<Wave>) -> Outcome<()> {
        let mut waves = self.0.lock();
        if waves.contains_key(&tag(wave.order.id)) {
            return Err(Failure::of_box("a wave with this tag is open"));
        }
        let is_rival =
            |other: &&Arc<Wave>| other.order.stage.key == wave.order.stage.key && other.order.cell == wave.order.cell;
        let open: Vec<_> = waves.values().filter(is_rival).filter(|other| !other.closed.is_cancelled()).collect();
        if open.len() >= OPEN_WAVES_MAX {
            let oldest =
                open.iter().min_by_key(|other| (other.order.id.attempt == wave.order.id.attempt, other.order.id));
            oldest.inspect(|oldest| oldest.close());
        }
        waves.insert(tag(wave.order.id), wave);
        Ok(())
    }
}

impl Wave {
    fn close(&self) {
        self.lengths.lock().take();
        self.closed.cancel();
    }
}

/// Takes a wave off the list however it ends.
struct Listing(Arc<Shared>, Arc<Wave>);

impl Drop for Listing {
    fn drop(&mut self) {
        self.1.sent.cancel();
        self.0.waves.0.lock().remove(&tag(self.1.order.id));
    }
}

pub async fn open(worker: Arc<Shared>, order: WaveOrder) -> Outcome<Offer> {
    let stage = worker.stage(order.stage).await?;
    let member = stage.own_member(order.cell)?;
    stage.input(order.cell, None).await?.check_fit()?;

    let ((give_lengths, agreed), (packets, queue)) = (oneshot::channel(), mpsc::channel(PACKETS_QUEUED_MAX));
    let wave = Arc::new(Wave {
        order,
        held_lengths: OnceLock::new(),
        lengths: Mutex::new(Some(give_lengths)),
        begun: CancellationToken::new(),
        load: SetOnce::new(),
        packets,
        on_air: CancellationToken::new(),
        sent: CancellationToken::new(),
        closed: CancellationToken::new(),
        lagging: OnceLock::new(),
        task_cancelled: CancellationToken::new(),
    });
    worker.waves.insert(wave.clone())?;
    let listing = Listing(worker.clone(), wave.clone());
    let (mut answer, answered) = oneshot::channel();
    spawn_until(stage.stop.clone(), async move {
        let _listing = listing;
        let (hand_over, received) = oneshot::channel();
        let exchanging = async {
            let built = tokio::select! { biased;
                () = answer.closed() => return Err(LeftOut),
                built = build_streams(&stage, &wave, member) => built,
            };
            drop(answer.send(built.as_ref().map(|(_, offer)| offer.clone()).map_err(Failure::clone)));
            let (streams, _) = built.map_err(|_| LeftOut)?;
            let lengths = agreed.await.map_err(|_| LeftOut)?;
            let brought =
                Exchange::plan(&stage, &wave, member, streams, lengths).await.run(&worker, &stage, &wave, queue).await;
            if let Some(brought) = brought {
                drop(hand_over.send(brought));
            }
            Ok(())
        };
        let task = async {
            if stage.spec.standing.as_ref().is_some_and(|standing| standing.history.is_some()) {
                // The coordinator sends the task when the wave is over.
                return drop(stage.deferred.lock().insert(wave.order.id, (wave.order.clone(), received)));
            }
            // Its pulls would otherwise take airtime from the wave before.
            if !wave.order.is_first {
                wave.on_air.cancelled().await;
            }
            task::run(&worker, &stage, &wave.order, member, received).await;
        };
        try_join(exchanging, wave.task_cancelled.run_until_cancelled(task).map(Ok)).await
    });
    answered.await.map_err(|_| Failure::of_box("the stage is over"))?
}

/// The wave goes on without this box, and so does not expect its task.
struct LeftOut;

async fn build_streams(stage: &Arc<StageState>, wave: &Wave, member: u8) -> Outcome<(Streams, Offer)> {
    let (streams, order) = (Streams::cut(stage, &wave.order, member).await?, &wave.order);
    let batches = stage.batches(order.cell);
    let length = |(task, batch)| streams.stream(batches.stream_number(task, batch) as u32).len() as u32;
    let lengths = wave.held_lengths.get_or_init(|| batches.held_streams(&order.tasks, member).map(length).collect());
    Ok((streams, offer(batches, order, member, lengths)))
}

struct Exchange {
    member: u8,
    streams: Streams,
    schedule: Schedule,
    /// Each with its audience.
    packets: Vec<(u64, Bytes)>,
    received: Option<Received>,
}

impl Exchange {
    async fn plan(stage: &Arc<StageState>, wave: &Arc<Wave>, member: u8, streams: Streams, lengths: Lengths) -> Self {
        let (shared, wave) = (stage.clone(), wave.clone());
        let plan = move || {
            let (order, batches) = (&wave.order, shared.batches(wave.order.cell));
            let wants = batches.wants(&order.tasks, &lengths);
            let schedule = match order.shuffle {
                Shuffle::Coded => Schedule::coded(&wants),
                Shuffle::Plain => Schedule::plain(&wants),
            };
            let (sent_bytes, delivered_bytes) = (schedule.total_bytes() as u64, schedule.delivered_bytes() as u64);
            _ = wave.load.set(Load { sent_bytes, delivered_bytes });
            let (transmission, tag) = (encode(&schedule, member, &streams), tag(order.id));
            let packet = |(number, xor): (usize, &[u8])| {
                let audience = schedule.audience(member, number * PACKET_BYTES..number * PACKET_BYTES + xor.len());
                (audience.into(), [&tag, &number.to_le_bytes()[..HEADER_BYTES - TAG_BYTES], xor].concat().into())
            };
            let packets = transmission.chunks(PACKET_BYTES).enumerate().map(packet).collect();
            let received = order.tasks.iter().position(|task| task.member == member).map(|task| {
                let first_stream = batches.stream_number(task, 0);
                Received {
                    decoder: Decoder::new(&schedule, &wants, member, PACKET_BYTES),
                    gaps: Vec::new(),
                    lagging: 0,
                    senders: wants[first_stream..][..batches.len()].iter().map(|want| want.holders).collect(),
                    first_stream: first_stream as u32,
                }
            });
            Self { member, streams, schedule, packets, received }
        };
        stage.env.cpu.brief(plan).await
    }

    /// Sends and decodes until the wave is closed.
    async fn run(
        mut self,
        worker: &Shared,
        stage: &StageState,
        wave: &Wave,
        mut queue: mpsc::Receiver<Packet>,
    ) -> Option<Received> {
        let outline = stage.outline(wave.order.cell);
        let class = if wave.order.shuffle == Shuffle::Coded { Class::Coded } else { Class::Plain };
        let sending = wave.closed.run_until_cancelled(async {
            if self.schedule.total_bytes() > 0 {
                let _turn = worker.sending.lock().await;
                wave.on_air.cancel();
                stage.env.link.spray(PACKETS, class, wave.order.id.number, &outline.cell.members, self.packets).await;
            }
        });
        let sending = async {
            sending.await;
            wave.on_air.cancel();
            wave.sent.cancel();
        };
        let decoding = async {
            loop {
                let packet = tokio::select! { biased;
                    packet = queue.recv() => packet,
                    () = wave.closed.cancelled() => queue.try_recv().ok(),
                };
                let Some((from, number, mut xor)) = packet else { break };
                if let Some((received, sender)) = self.received.as_mut().zip(outline.member(from))
                    && sender != self.member
                {
                    received.decoder.accept(&self.schedule, &self.streams, sender, number, &mut xor);
                }
            }
        };
        tokio::join!(sending, decoding);
        let lagging = wave.lagging.get().copied().unwrap_or(0);
        self.received.map(|received| Received { gaps: received.decoder.gaps(&self.schedule), lagging, ..received })
    }
}
