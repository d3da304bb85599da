//! One source's writes to one table through this box.

use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::{Arc, Weak};

use futures::future::OptionFuture;
use tokio::sync::{mpsc, oneshot, watch};
use xorcast_catalog::input::{Census, Marks};
use xorcast_catalog::{Source, TableId};
use xorcast_model::NodeId;
use xorcast_model::writes::Written;

use crate::custody::DiskCheck;
use crate::desk::{Desk, Ending};
use crate::front::Past;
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
    /// Refused rows that wait for a file, under a cluster version whose words cannot tell of them.
    pub uncounted_rows: AtomicU64,
    pub census: parking_lot::Mutex<Option<Census>>,
    /// `None` until the log has been asked.
    pub past: parking_lot::Mutex<Option<Past>>,
    /// Those that are synced.
    pub marks: parking_lot::Mutex<Marks>,
    /// As it is on the disk. Its lock is held while it is saved.
    pub head: tokio::sync::Mutex<Option<Head>>,
    pub disk: watch::Sender<DiskCheck>,
    /// What its latest rows were read by. They are never listed in another table of that name.
    pub known: watch::Sender<Arc<Known>>,
    /// How far the source has come through another box, when the log waits for this one's word.
    pub passed_elsewhere: watch::Sender<i64>,
    /// How far the source had come when the log was last asked, and how far this box has said. Windows that were due by
    /// either may have their receipts.
    pub logged_unix_ms: AtomicI64,
    pub said_unix_ms: AtomicI64,
    /// Windows that had closed by then may be final, as by an operator's word or an earlier lateness.
    pub excused_unix_ms: AtomicI64,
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
    /// The box did not hear of that in time, so some of its rows may be meant for a new table of that name.
    FoundDropped(TableId),
    /// The log has this definition, which the box must still know if it restarts on an island.
    Defined(Arc<Known>),
    /// A collector may have acknowledged rows that the box cannot read.
    Owe {
        known: Arc<Known>,
        done: oneshot::Sender<xorcast_ingest::Result<()>>,
    },
    Wake,
    /// The log should hear how far the box has come.
    Speak,
    /// `done` is dropped once all that came before is listed and, if it `lets_go`, the log no longer counts on this box.
    HandOver {
        lets_go: bool,
        done: oneshot::Sender<()>,
    },
}

pub(crate) struct Arrival {
    /// What its rows were read by.
    pub known: Arc<Known>,
    pub written: Written,
    pub ack: Ack,
    /// This box's disk is not enough for an answer.
    pub needs_witness: bool,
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
            uncounted_rows: AtomicU64::new(0),
            census: Default::default(),
            past: Default::default(),
            marks: Default::default(),
            head: Default::default(),
            disk: watch::Sender::default(),
            known: watch::Sender::new(known.clone()),
            passed_elsewhere: watch::Sender::new(i64::MIN),
            // Until the log has been asked.
            logged_unix_ms: AtomicI64::new(i64::MAX),
            excused_unix_ms: AtomicI64::new(i64::MAX),
            said_unix_ms: AtomicI64::new(i64::MIN),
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
        let check = OptionFuture::from(kept.as_ref().map(|(head, _)| self.check_disk(head.clone())));
        let mut check = std::pin::pin!(futures::FutureExt::then(check, |_| std::future::pending()));
        if let Some((head, pages)) = kept {
            desk.resume(head, pages).await;
        }
        loop {
            let ending = tokio::select! { biased;
                ending = desk.work() => ending,
                never = self.carry() => match never {},
                never = self.offer_on_islands() => match never {},
                never = &mut check => never,
                never = self.follow_other_boxes() => match never {},
                never = self.release_the_silent() => match never {},
                never = self.tell_laggards() => match never {},
                never = self.ask_when_unsure() => match never {},
            };
            if ending != Ending::Released {
                desk.discard(ending == Ending::FoundDropped).await;
            }
            // Events are sent under this lock.
            let mut streams = self.shared.streams.lock();
            if desk.has_no_events() {
                streams.remove(&(self.table.clone(), self.source.name.clone()));
                return;
            }
        }
    }
}
