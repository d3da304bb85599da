//! One source's writes to one table through this box.

use std::sync::atomic::AtomicI64;
use std::sync::{Arc, Weak};

use tokio::sync::{mpsc, watch};
use xorcast_catalog::input::Marks;
use xorcast_catalog::{Source, TableId};
use xorcast_model::NodeId;
use xorcast_model::writes::Written;

use crate::custody::Custody;
use crate::desk::{Desk, Ending};
use crate::journal::{Head, Page};
use crate::outbox::{Outbox, Waiter};
use crate::tables::Known;
use crate::{Ack, Shared};

pub(crate) struct Stream {
    pub shared: Arc<Shared>,
    pub table: String,
    pub source: Source,
    pub outbox: Outbox,
    /// For its words.
    pub lead_ms: AtomicI64,
    /// Those that are synced.
    pub marks: parking_lot::Mutex<Marks>,
    pub custody: tokio::sync::Mutex<Custody>,
    /// The other boxes that should be told how far the source has come, and that time.
    pub lagging: watch::Sender<(Vec<NodeId>, i64)>,
    /// Whether to ask the log what it knows of the stream.
    pub is_unsure: watch::Sender<bool>,
    /// The box's memory for writes bounds this queue.
    pub events: mpsc::UnboundedSender<Event>,
}

pub(crate) enum Event {
    Write(Arrival),
    /// The source has come this far through another box, and the log waits for this one's word.
    Passed(i64),
    /// The log does not count on this box, as after an operator has stopped the source.
    Disowned,
    Dropped(TableId),
}

pub(crate) struct Arrival {
    /// What its rows were read by.
    pub known: Arc<Known>,
    pub written: Written,
    pub ack: Ack,
    pub waiter: Waiter,
}

impl Stream {
    /// It runs until it has nothing, and the log knows that. `kept` is what the journal has of it.
    pub fn start(shared: &Arc<Shared>, known: Arc<Known>, source: &str, kept: Option<(Head, Vec<Page>)>) -> Weak<Self> {
        let (events, inbox) = mpsc::unbounded_channel();
        let stream = Arc::new(Self {
            shared: shared.clone(),
            table: known.table.name.clone(),
            source: Source::named(source),
            outbox: Outbox::default(),
            lead_ms: AtomicI64::new(0),
            marks: Default::default(),
            custody: Default::default(),
            lagging: watch::Sender::default(),
            is_unsure: watch::Sender::new(kept.is_some()),
            events,
        });
        shared.spawn(stream.clone().run(known, inbox, kept));
        Arc::downgrade(&stream)
    }

    async fn run(
        self: Arc<Self>,
        known: Arc<Known>,
        inbox: mpsc::UnboundedReceiver<Event>,
        kept: Option<(Head, Vec<Page>)>,
    ) {
        let mut desk = Desk::new(&self, known, inbox);
        if let Some((head, pages)) = kept {
            desk.resume(head, pages).await;
        }
        loop {
            let ending = tokio::select! { biased;
                ending = desk.work() => ending,
                never = self.carry() => match never {},
                never = self.tell_laggards() => match never {},
                never = self.ask_when_unsure() => match never {},
            };
            if ending == Ending::Dropped {
                desk.discard().await;
            }
            // Events are sent under this lock.
            let mut streams = self.shared.streams.lock();
            if desk.inbox.is_empty() {
                streams.remove(&(self.table.clone(), self.source.name.clone()));
                return;
            }
        }
    }
}
