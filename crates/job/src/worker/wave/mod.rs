//! A member's part in one wave: build its streams, send its XORs, decode the others'.

mod state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, join_all, try_join};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use xorcast_coding::{Decoder, Gap, Mask, Schedule, SideInformation, encode};
use xorcast_model::motion::{self, Motion};
use xorcast_model::{Digest, NodeId, Shuffle, wire};
use xorcast_net::{Class, SPRAY_BYTES_MAX};
use xxhash_rust::xxh3::xxh3_64;

use self::state::{Input, State, Step};
use super::lengths::offer;
use super::stage::StageState;
use super::streams::Streams;
use super::{Shared, imports, spawn_until, standing, task};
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
const CLOSE_WAIT_MAX: Duration = Duration::from_millis(700);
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
    state: watch::Sender<State>,
    packets: mpsc::Sender<Packet>,
    task: AbortHandle,
    motion: Motion,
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
        match &*self.get(id).ok_or_else(not_open)?.state.borrow() {
            State::Offered(lengths) => Ok(lengths.clone()),
            _ => Err(not_open()),
        }
    }

    pub async fn go(&self, go: Go) -> Outcome<Load> {
        let wave = self.get(go.wave).ok_or_else(not_open)?;
        wave.handle(Input::Go(go.lengths));
        wave.until(State::is_planned).await;
        wave.step().and_then(Step::load).ok_or_else(|| Failure::of_box("the wave was abandoned"))
    }

    pub async fn drain(&self, id: WaveId) -> bool {
        let Some(wave) = self.get(id) else { return false };
        // Calls are not ordered, so `Go` may still be on its way.
        if timeout(GO_WAIT_MAX, wave.until(State::is_decided)).await.is_ok() {
            wave.until_sent().await;
        }
        wave.step().is_some()
    }

    pub fn close(&self, Close { wave, lagging }: Close) -> bool {
        self.get(wave).is_some_and(|wave| {
            wave.handle(Input::Close { lagging });
            wave.step().is_some()
        })
    }

    /// Closes a stage's waves for a new coordinator, in case their delegates were lost with the old one.
    pub async fn close_all(&self, stages: &[Digest]) {
        let see_out = |wave: Arc<Wave>| async move {
            if wave.step().is_some() {
                wave.until_sent().await;
                drop(timeout(CLOSE_WAIT_MAX, wave.until(State::is_over)).await);
            }
            wave.close();
        };
        join_all(self.of(stages).into_iter().map(see_out)).await;
    }

    /// Of all members' tasks, in the waves in which this box still has work.
    pub fn task_bytes(&self, stages: &[Digest]) -> u64 {
        self.of(stages).iter().flat_map(|wave| &wave.order.tasks).map(|task| task.bytes).sum()
    }

    fn of(&self, stages: &[Digest]) -> Vec<Arc<Wave>> {
        self.0.lock().values().filter(|wave| stages.contains(&wave.order.stage.key)).cloned().collect()
    }

    pub fn cancel_task(&self, id: WaveId) {
        self.get(id).inspect(|wave| wave.task.abort());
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
        let open: Vec<_> = waves.values().filter(is_rival).filter(|other| !other.state.borrow().is_over()).collect();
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
    fn handle(&self, input: Input) {
        self.state.send_modify(|state| state.handle(input));
    }

    fn step(&self) -> Option<Step> {
        self.state.borrow().step()
    }

    async fn until(&self, has_come: fn(&State) -> bool) {
        drop(self.state.subscribe().wait_for(has_come).await);
    }

    async fn until_sent(&self) {
        self.motion.carry(self.until(State::sends_no_more)).await;
    }

    async fn agreed_lengths(&self) -> Result<Arc<Lengths>, LeftOut> {
        self.until(State::is_decided).await;
        match &*self.state.borrow() {
            State::Begun(lengths, _) => Ok(lengths.clone()),
            _ => Err(LeftOut),
        }
    }

    fn close(&self) {
        self.handle(Input::Close { lagging: 0 });
    }
}

/// Takes a wave off the list however it ends.
struct Listing(Arc<Shared>, Arc<Wave>);

impl Drop for Listing {
    fn drop(&mut self) {
        self.1.close();
        self.0.waves.0.lock().remove(&tag(self.1.order.id));
    }
}

pub async fn open(worker: Arc<Shared>, delegate: NodeId, order: WaveOrder) -> Outcome<Offer> {
    let stage = worker.stage(order.stage).await?;
    let member = stage.own_member(order.cell)?;
    stage.input(order.cell, None).await?.check_fit()?;

    let ((packets, queue), (task, abortion)) = (mpsc::channel(PACKETS_QUEUED_MAX), AbortHandle::new_pair());
    let motion = stage.working.motion.clone();
    let wave =
        Arc::new(Wave { order, state: watch::Sender::new(State::Building), packets, task, motion: motion.clone() });
    worker.waves.insert(wave.clone())?;
    let listing = Listing(worker.clone(), wave.clone());
    let (mut answer, answered) = oneshot::channel();
    let stop = stage.stop.clone();
    let taking_part = async move {
        let _listing = listing;
        let (hand_over, received) = oneshot::channel();
        let exchanging = async {
            let built = tokio::select! { biased;
                () = answer.closed() => return Err(LeftOut),
                built = build_streams(&stage, &wave, member) => built,
            };
            drop(answer.send(built.as_ref().map(|(_, offer)| offer.clone()).map_err(Failure::clone)));
            let (streams, _) = built.map_err(|_| LeftOut)?;
            let lengths = wave.agreed_lengths().await?;
            let brought =
                Exchange::plan(&stage, &wave, member, streams, lengths).await.run(&worker, &stage, &wave, queue).await;
            if let Some(brought) = brought {
                drop(hand_over.send(brought));
            }
            Ok(())
        };
        let task = async {
            if stage.spec.standing.is_some() {
                standing::rows::take_from_wave(&worker, &stage, &wave.order, member, received).await;
                return;
            }
            let working = stage.working.read().await;
            let is_wide = imports::pay_for_wave(&stage, &wave.order);
            if is_wide {
                // The delegate closes the wave only after its imports.
                wave.until(State::is_over).await;
            } else if !wave.order.is_first {
                // Its pulls would otherwise take airtime from the wave before.
                wave.until(State::has_had_its_turn).await;
            }
            task::run(&worker, &stage, &wave.order, member, is_wide.then_some(delegate), received, working).await;
        };
        try_join(exchanging, Abortable::new(task, abortion).map(Ok)).await
    };
    spawn_until(stop, motion.carry(taking_part));
    answered.await.map_err(|_| Failure::of_box("the stage is over"))?
}

/// The wave goes on without this box, and so does not expect its task.
struct LeftOut;

async fn build_streams(stage: &Arc<StageState>, wave: &Wave, member: u8) -> Outcome<(Streams, Offer)> {
    let (streams, order) = (Streams::cut(stage, &wave.order, member).await?, &wave.order);
    let batches = stage.batches(order.cell);
    let length = |(task, batch)| streams.stream(batches.stream_number(task, batch) as u32).len() as u32;
    let lengths: Vec<_> = batches.held_streams(&order.tasks, member).map(length).collect();
    let offer = offer(batches, order, member, &lengths);
    wave.handle(Input::Built(lengths));
    Ok((streams, offer))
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
    async fn plan(
        stage: &Arc<StageState>,
        wave: &Arc<Wave>,
        member: u8,
        streams: Streams,
        lengths: Arc<Lengths>,
    ) -> Self {
        let (shared, wave) = (stage.clone(), wave.clone());
        let plan = move || {
            let (order, batches) = (&wave.order, shared.batches(wave.order.cell));
            let wants = batches.wants(&order.tasks, &lengths);
            let schedule = match order.shuffle {
                Shuffle::Coded => Schedule::coded(&wants),
                Shuffle::Plain => Schedule::plain(&wants),
            };
            let (sent_bytes, delivered_bytes) = (schedule.total_bytes() as u64, schedule.delivered_bytes() as u64);
            wave.handle(Input::Planned(Load { sent_bytes, delivered_bytes }));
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
        let send = async {
            if self.schedule.total_bytes() > 0 {
                let _turn = motion::bounded(worker.sending.lock()).await;
                wave.handle(Input::OnAir);
                stage.env.link.spray(PACKETS, class, wave.order.id.number, &outline.cell.members, self.packets).await;
            }
            wave.handle(Input::AllSent);
        };
        let sending = async {
            tokio::select! { biased;
                () = wave.until(State::is_over) => {}
                () = send => {}
            }
        };
        let decoding = async {
            loop {
                let packet = tokio::select! { biased;
                    packet = queue.recv() => packet,
                    () = wave.until(State::is_over) => queue.try_recv().ok(),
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
        let lagging = if let Some(Step::Closed { lagging }) = wave.step() { lagging } else { 0 };
        self.received.map(|received| Received { gaps: received.decoder.gaps(&self.schedule), lagging, ..received })
    }
}
