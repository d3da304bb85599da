//! The task that joins the protocol to a driver, a clock and the handlers.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use xorcast_model::NodeId;
use xorcast_model::motion::Motion;

use crate::doze::Doze;
use crate::driver::{Driver, Received};
use crate::inbox::{IDLE_ROOM_FRAMES, Inbox};
use crate::own_stalls::OwnStalls;
use crate::protocol::{Endpoint, Event, Header, Identity, RequestId, Ticket, Time, Topology};
use crate::{CallError, ConfigError, Health, KeyRing, MESSAGE_BYTES_MAX, Service, Urgency};

/// How many datagrams are opened before the driver is read again.
const BATCH_FRAMES_MAX: usize = 256;

pub type Reply = (NodeId, Result<Bytes, CallError>);
pub type Handler = Arc<dyn Fn(NodeId, Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;
type Input = Box<dyn FnOnce(&mut Endpoint) + Send>;
pub type SprayHandler = Arc<dyn Fn(NodeId, Bytes) + Send + Sync>;

#[derive(Default)]
pub struct Handlers {
    pub calls: BTreeMap<Service, Handler>,
    pub on_own_thread: BTreeMap<Service, Handler>,
    pub sprays: BTreeMap<Service, SprayHandler>,
    pub replaced: Vec<Service>,
}

/// Each call or spray under way has a channel for its replies, which closes when the link stops.
#[derive(Default)]
pub struct Tickets {
    pub next: Ticket,
    pub open: BTreeMap<Ticket, mpsc::UnboundedSender<Reply>>,
}

/// A handler at work on a request.
pub struct Running {
    pub handle: AbortHandle,
    service: Service,
    motion: Motion,
}

pub struct Shared {
    pub id: NodeId,
    pub topology: RwLock<Arc<Topology>>,
    pub handlers: RwLock<Handlers>,
    pub tickets: Mutex<Tickets>,
    pub health: watch::Sender<Arc<Health>>,
    pub stop: CancellationToken,
    /// Not `parking_lot`'s, which hands itself to a waiting thread. If that is short of a core, the link waits with it.
    endpoint: std::sync::Mutex<Endpoint>,
    /// Of any thread, and of the link's alone.
    pub own_stalls: Mutex<OwnStalls>,
    pub link_stalls: Mutex<OwnStalls>,
    running: Mutex<BTreeMap<RequestId, Running>>,
    /// For this box's calls to itself. Some have ended.
    running_for_self: Mutex<Vec<Running>>,
    /// Where handlers run.
    runtime: Handle,
    /// That of the link's thread. A simulated link has none.
    pub own_runtime: OnceLock<Handle>,
    started: Instant,
    /// For the link's thread, from the others.
    inputs: (Sender<Input>, Mutex<Receiver<Input>>),
    wake: Notify,
}

impl Shared {
    pub fn new(identity: Identity, topology: Arc<Topology>, keys: &KeyRing) -> Result<Arc<Self>, ConfigError> {
        let (sender, receiver) = channel();
        Ok(Arc::new(Self {
            inputs: (sender, Mutex::new(receiver)),
            id: identity.node,
            endpoint: Endpoint::new(identity, topology.clone(), keys)?.into(),
            topology: RwLock::new(topology),
            handlers: RwLock::default(),
            tickets: Mutex::default(),
            health: watch::Sender::default(),
            stop: CancellationToken::new(),
            own_stalls: Mutex::default(),
            link_stalls: Mutex::default(),
            running: Mutex::default(),
            running_for_self: Mutex::default(),
            runtime: Handle::current(),
            own_runtime: OnceLock::new(),
            started: Instant::now(),
            wake: Notify::new(),
        }))
    }

    pub fn endpoint(&self) -> MutexGuard<'_, Endpoint> {
        self.endpoint.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn own_runtime(&self) -> &Handle {
        self.own_runtime.get().unwrap_or(&self.runtime)
    }

    /// Gives the protocol an input. The pump then does what follows from it.
    pub fn input<T>(&self, input: impl FnOnce(&mut Endpoint) -> T) -> T {
        let mut endpoint = self.endpoint();
        endpoint.advance(self.started.elapsed());
        let result = input(&mut endpoint);
        drop(endpoint);
        self.wake.notify_one();
        result
    }

    /// The same without the lock, if the link has a thread. One that lost its core while it held that would silence the box.
    pub fn post(&self, input: impl FnOnce(&mut Endpoint) + Send + 'static) {
        if self.own_runtime.get().is_none() {
            self.input(input);
        } else if !self.stop.is_cancelled() {
            _ = self.inputs.0.send(Box::new(input));
            self.wake.notify_one();
        }
    }

    pub fn shut_down(&self) {
        self.stop.cancel();
        // Dropping these may run any code, so no lock is held meanwhile.
        let handlers = std::mem::take(&mut *self.handlers.write());
        let tickets = std::mem::take(&mut self.tickets.lock().open);
        let running = std::mem::take(&mut *self.running.lock());
        running.values().for_each(|it| it.handle.abort());
        drop((handlers, tickets));
    }

    /// Runs until the link is shut down.
    pub async fn pump(self: Arc<Self>, mut driver: impl Driver) {
        let _on_exit = ShutDownOnDrop(self.clone());
        let cycle = async {
            let (mut arrived, mut inbox, mut is_swamped) = (Vec::new(), Inbox::default(), false);
            let (mut doze, mut read_at) = (Doze::default(), Time::ZERO);
            let mut alarm = std::pin::pin!(sleep_until(self.started));
            loop {
                tokio::select! { biased;
                    () = self.wake.notified() => {}
                    () = driver.readable() => {}
                    () = &mut alarm => {}
                }
                driver.receive(&mut arrived).await;
                let now = self.started.elapsed();
                for stalls in [&self.own_stalls, &self.link_stalls] {
                    stalls.lock().note(alarm.deadline(), self.started + now);
                }
                // It holds until the frames that came with the flood have been opened.
                is_swamped = is_swamped && !inbox.is_empty() || may_have_filled(driver.room_frames(), &arrived);
                let could_have_waited = arrived.iter().filter(|it| Header::may_wait(&it.datagram)).count();
                // The stamps are by the wall clock, which may be set at any time.
                let unread_since = std::mem::replace(&mut read_at, now);
                for Received { datagram, waited } in arrived.drain(..) {
                    inbox.push(now, (datagram, now.saturating_sub(waited).max(unread_since)));
                }
                arrived.shrink_to(IDLE_ROOM_FRAMES);
                let (output, room) = {
                    let mut endpoint = self.endpoint();
                    endpoint.advance(now);
                    self.inputs.1.lock().try_iter().for_each(|input| input(&mut endpoint));
                    if is_swamped {
                        endpoint.note_swamped();
                    }
                    let batch = std::iter::from_fn(|| inbox.pop(now)).take(BATCH_FRAMES_MAX);
                    batch.for_each(|(datagram, arrived_at)| endpoint.handle_datagram(&datagram, arrived_at));
                    (endpoint.poll(), endpoint.airtime(driver.room_frames()))
                };
                if !inbox.is_empty() {
                    self.wake.notify_one();
                }

                let dozes_until = doze.until(now, could_have_waited, room);
                let dozes_until =
                    dozes_until.map(|at| at.min(output.needs_news_at.unwrap_or(at))).filter(|&at| now < at);
                driver.set_dozing(dozes_until.is_some());
                let deadline = output.deadline.min(dozes_until.unwrap_or(Time::MAX));
                if alarm.deadline() != self.started + deadline || deadline <= now {
                    // One that is only put off would still wake the thread at its first time.
                    alarm.set(sleep_until(self.started + deadline.max(now)));
                }
                if output.is_deaf {
                    driver.rejoin();
                }
                driver.send(output.datagrams).await;
                output.events.into_iter().for_each(|event| self.dispatch(event));
                tokio::task::coop::consume_budget().await;
            }
        };
        tokio::select! { biased; () = self.stop.cancelled() => {}, () = cycle => {} }
    }

    fn dispatch(self: &Arc<Self>, event: Event) {
        match event {
            Event::Request { id, service, urgency, request } => {
                tracing::trace!(service = service.0, from = id.from.0, bytes = request.len(), "request");
                let responder = Responder { shared: self.clone(), id, reply: Err(CallError::NotServed) };
                let task = self.spawn_handler(id.from, service, urgency, request, move |reply| {
                    let bytes = reply.as_ref().map_or(0, Bytes::len);
                    tracing::trace!(service = service.0, to = id.from.0, bytes, "reply");
                    responder.finish(reply)
                });
                self.running.lock().insert(id, task);
            }
            Event::Abandoned(id) => _ = self.running.lock().remove(&id).inspect(|it| it.handle.abort()),
            Event::Answered(id) => _ = self.running.lock().remove(&id),
            Event::Reply { ticket, from, reply } => {
                _ = self.tickets.lock().open.get(&ticket).map(|replies| replies.send((from, reply)));
            }
            Event::Spray { from, service, frame } => self.deliver_spray(from, service, frame),
            Event::Sprayed(ticket) => _ = self.tickets.lock().open.remove(&ticket),
            Event::Health(health) => _ = self.health.send_replace(Arc::new(health)),
        }
    }

    pub fn deliver_spray(&self, from: NodeId, service: Service, frame: Bytes) {
        let handler = self.handlers.read().sprays.get(&service).cloned();
        handler.inspect(|handler| handler(from, frame));
    }

    /// `done` is dropped unused if there is no handler, or it panics or is aborted.
    pub fn spawn_handler(
        &self,
        from: NodeId,
        service: Service,
        urgency: Urgency,
        request: Bytes,
        done: impl FnOnce(Result<Bytes, CallError>) + Send + 'static,
    ) -> Running {
        let (handlers, stop) = (self.handlers.read(), self.stop.clone());
        let (handler, runtime) = match handlers.on_own_thread.get(&service) {
            Some(handler) => (Some(handler.clone()), self.own_runtime()),
            None => (handlers.calls.get(&service).cloned(), &self.runtime),
        };
        drop(handlers);
        let task = async move {
            let Some(handler) = handler else { return };
            tokio::select! { biased;
                () = stop.cancelled() => {}
                reply = async { handler(from, request).await } => {
                    done(if reply.len() > MESSAGE_BYTES_MAX { Err(CallError::TooLarge) } else { Ok(reply) });
                }
            }
        };
        let motion = Motion::default();
        Running { handle: runtime.spawn(urgency.scope(motion.scope(task))).abort_handle(), service, motion }
    }

    pub fn note_own_handler(&self, handler: Running) {
        let mut running = self.running_for_self.lock();
        running.retain(|it| !it.handle.is_finished());
        running.push(handler);
    }

    pub fn motions_of_handlers(&self, caller: NodeId, service: Service) -> Vec<Motion> {
        let motion = |it: &Running| (it.service == service && !it.handle.is_finished()).then(|| it.motion.clone());
        match caller == self.id {
            true => self.running_for_self.lock().iter().filter_map(motion).collect(),
            false => {
                self.running.lock().iter().filter(|it| it.0.from == caller).filter_map(|it| motion(it.1)).collect()
            }
        }
    }
}

fn may_have_filled(room_frames: usize, arrived: &[Received]) -> bool {
    arrived.len() >= room_frames
        && arrived.iter().filter(|it| Header::is_multicast(&it.datagram)).count() >= room_frames
}

pub struct ShutDownOnDrop(pub Arc<Shared>);

impl Drop for ShutDownOnDrop {
    fn drop(&mut self) {
        self.0.shut_down();
    }
}

/// Answers a request however its handler ends.
struct Responder {
    shared: Arc<Shared>,
    id: RequestId,
    reply: Result<Bytes, CallError>,
}

impl Responder {
    fn finish(mut self, reply: Result<Bytes, CallError>) {
        self.reply = reply;
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        let reply = std::mem::replace(&mut self.reply, Err(CallError::Closed));
        let id = self.id;
        self.shared.post(move |endpoint| endpoint.reply(id, reply));
    }
}
