//! Takes a stream's writes as they come: tells the log of this box before the first answer, syncs rows, and cuts files.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::Refusal;
use xorcast_catalog::input::Hold;
use xorcast_ingest::{Error, Result};

use crate::Ack;
use crate::cutter::{Cut, Cutter, FILE_ROWS_MAX};
use crate::journal::{Head, Page, Record};
use crate::outbox::{Parcel, Waiter};
use crate::stream::{Arrival, Event, Stream};
use crate::tables::Known;

/// A box lets go of a source that has moved to another, so that its own death holds back no window.
const MOVED_AFTER: Duration = Duration::from_secs(10);
/// Of a source that is merely silent it lets go late: to take it up again needs the log, which a storm may cut off.
const IDLE_MAX: Duration = Duration::from_secs(25 * 3600);
const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Released,
    Dropped,
}

pub(crate) struct Desk<'a> {
    stream: &'a Stream,
    pub inbox: mpsc::UnboundedReceiver<Event>,
    known: Arc<Known>,
    /// The writes that the log knows this box to take, and its epoch then.
    announced: Option<(Ack, u64)>,
    cutter: Cutter,
    /// The next file so far.
    parcel: Parcel,
    page: Option<Page>,
    last_serial: u64,
    /// For the page, and not yet synced.
    unsynced: Vec<(Record, Waiter)>,
    last_write: Option<Instant>,
    release_at: Instant,
}

impl<'a> Desk<'a> {
    pub fn new(stream: &'a Stream, known: Arc<Known>, inbox: mpsc::UnboundedReceiver<Event>) -> Self {
        let cutter = Cutter::new(known.info.window_s, known.info.intake.patience);
        let (announced, parcel, page, last_serial, unsynced, last_write) = Default::default();
        let release_at = Instant::now() + IDLE_MAX;
        Self { stream, inbox, known, announced, cutter, parcel, page, last_serial, unsynced, last_write, release_at }
    }

    /// After a restart.
    pub async fn resume(&mut self, head: Head, mut pages: Vec<Page>) {
        let shared = &self.stream.shared;
        self.announced = head.is_held.then(|| (Ack::Box, shared.ingester.catalog.epoch()));
        self.last_serial = pages.last().map_or(0, Page::serial);
        let front_unix_ms = self.stream.take_over(head, &mut pages).await;
        // A row takes a byte or more.
        let parcel =
            |page: Page| Parcel { rows: page.bytes.min(FILE_ROWS_MAX), pages: vec![page], ..Parcel::default() };
        pages.into_iter().for_each(|page| self.stream.outbox.push(parcel(page)));
        if let (Some(front_unix_ms), Ok(now_unix_ms)) = (front_unix_ms, shared.ingester.host.grid_unix_ms().await) {
            self.cutter.learn(front_unix_ms.min(now_unix_ms));
        }
    }

    pub async fn work(&mut self) -> Ending {
        loop {
            let now_unix_ms = self.now_unix_ms();
            if self.cutter.is_due(now_unix_ms) {
                self.cut_now().await;
            }
            let is_empty = self.page.is_none() && self.stream.outbox.is_empty();
            let cut_in =
                self.cutter.wake_unix_ms(now_unix_ms).map(|it| Duration::from_millis((it - now_unix_ms).max(1) as u64));
            let mut events = Vec::new();
            tokio::select! { biased;
                _ = self.inbox.recv_many(&mut events, usize::MAX) => {}
                Some(()) = OptionFuture::from(cut_in.map(sleep)) => {}
                () = self.stream.outbox.emptied.notified() => {}
                () = sleep_until(self.release_at), if is_empty => match self.release().await {
                    Ok(()) => return Ending::Released,
                    Err(_) => self.release_at = Instant::now() + RELEASE_RETRY_DELAY,
                },
            }
            if self.handle(events).await == Some(Ending::Dropped) {
                return Ending::Dropped;
            }
        }
    }

    /// Writes that come together share a sync, and go before the other events, whose word must cover them.
    async fn handle(&mut self, events: Vec<Event>) -> Option<Ending> {
        let (mut arrivals, mut others) = (VecDeque::new(), Vec::new());
        for event in events {
            match event {
                Event::Write(arrival) => arrivals.push_back(arrival),
                other => others.push(other),
            }
        }
        self.take(arrivals).await;
        for event in others {
            match event {
                Event::Passed(unix_ms) => {
                    self.cutter.learn(unix_ms);
                    self.release_at = self.last_write.map_or(Instant::now(), |at| at + MOVED_AFTER);
                    if self.announced.is_some() || self.page.is_some() || !self.stream.outbox.is_empty() {
                        self.cut_now().await;
                    }
                }
                Event::Disowned => {
                    self.announced = None;
                    self.release_at = self.last_write.map_or(Instant::now(), |at| at + MOVED_AFTER);
                }
                Event::Dropped(id) if id == self.known.table.created_at => return Some(Ending::Dropped),
                Event::Dropped(_) | Event::Write(_) => {}
            }
        }
        None
    }

    async fn take(&mut self, arrivals: VecDeque<Arrival>) {
        let mut refusal = None;
        for Arrival { known, written, ack, waiter } in arrivals {
            // Each write would otherwise wait for the log in its turn.
            if refusal.is_none() {
                refusal = self.announce(known, ack).await.err();
            }
            if let Some(error) = refusal.clone() {
                _ = waiter.reply.send(Err(error));
                continue;
            }
            (self.last_write, self.release_at) = (Some(Instant::now()), Instant::now() + IDLE_MAX);
            let (bytes, row_count) = (written.rows.len() as u64, written.sightings.len() as u64);
            let (cut, spans) = self.cutter.add(&written.sightings, bytes, ack == Ack::Grid, self.now_unix_ms());
            self.stream.lead_ms.store(self.cutter.front.lead_ms(), Ordering::Relaxed);
            if let Cut::Before { through_unix_ms } = cut {
                self.parcel.spans = spans.clone();
                self.cut(through_unix_ms).await;
            }
            let (refused_rows, front_unix_ms) = (written.bad.rows + written.strays.rows, self.cutter.front.unix_ms);
            let record =
                Record { rows: written.rows, row_count, refused_rows, spans, front_unix_ms, ..Record::default() };
            self.parcel.rows += row_count;
            if ack == Ack::Box {
                self.unsynced.push((record, waiter));
            } else {
                self.parcel.records.push(record);
                self.parcel.waiters.push(waiter);
            }
            if let Cut::After { through_unix_ms } = cut {
                self.cut(through_unix_ms).await;
            }
        }
        self.sync().await;
        if self.announced.is_none() && self.last_write.is_none() {
            self.release_at = self.release_at.min(Instant::now() + MOVED_AFTER);
        }
    }

    /// No window may be final without this box's word, from before its first answer.
    async fn announce(&mut self, known: Arc<Known>, ack: Ack) -> Result<()> {
        let (shared, stream) = (&self.stream.shared, self.stream);
        let (epoch, is_same_table) =
            (shared.ingester.catalog.epoch(), known.table.created_at == self.known.table.created_at);
        self.announced.take_if(|(_, then)| *then < epoch || !is_same_table);
        let is_head_stale = known.table != self.known.table && stream.custody.lock().await.head.is_some();
        (self.cutter.window_s, self.cutter.patience) = (known.info.window_s, known.info.intake.patience);
        self.known = known;
        if self.announced.is_some_and(|(it, _)| it == Ack::Box || ack == Ack::Grid) {
            return if is_head_stale {
                self.save_head(self.announced.is_some_and(|it| it.0 == Ack::Box)).await
            } else {
                Ok(())
            };
        }
        if ack == Ack::Box {
            self.save_head(false).await?;
        }
        let hold = if ack == Ack::Box { Hold::Rows } else { Hold::Writes };
        let say = async |known: &Known| stream.say(known, stream.word(known, hold, i64::MIN).await?).await;
        match say(&self.known).await {
            Err(Error::Refused(Refusal::Swept | Refusal::NoTable(_))) => {
                say(&*shared.tables.refresh(&stream.table).await?).await
            }
            outcome => outcome,
        }?;
        if ack == Ack::Box {
            self.save_head(true).await?;
        }
        self.announced = Some((ack, epoch));
        Ok(())
    }

    async fn save_head(&self, is_held: bool) -> Result<()> {
        Ok(self.stream.save_head(&self.known.table, is_held).await?)
    }

    /// Rows that cannot be synced are answered once the grid has them.
    async fn sync(&mut self) {
        let (records, waiters): (Vec<_>, Vec<_>) = std::mem::take(&mut self.unsynced).into_iter().unzip();
        if records.is_empty() {
            return;
        }
        let Stream { shared, table, source, .. } = self.stream;
        let mut page = self.page.take().unwrap_or_else(|| {
            // A crash may bring back a page that was removed, so no name is used twice.
            self.last_serial = (self.last_serial + 1).max(self.now_unix_ms().unsigned_abs());
            Page::new(table, &source.name, self.last_serial)
        });
        let mark = shared.next_mark();
        let marks = self.stream.marks.lock().clone().with(mark);
        match shared.journal.append(&mut page, records.clone(), marks.clone()).await {
            Ok(()) => {
                *self.stream.marks.lock() = marks;
                let began = self.stream.custody.lock().await.head.as_ref().map(|it| it.began);
                OptionFuture::from(began.map(|began| shared.tell_witnesses(began, mark))).await;
                self.page = Some(page);
                waiters.into_iter().for_each(|waiter| _ = waiter.reply.send(Ok(())));
            }
            Err(error) => {
                tracing::warn!(table, source = source.name, %error, "a stream's rows could not be synced");
                self.stream.outbox.push(Parcel { pages: vec![page], records, waiters, ..Parcel::default() });
            }
        }
    }

    async fn cut_now(&mut self) {
        let through_unix_ms = self.cutter.cut(self.now_unix_ms());
        self.cut(through_unix_ms).await;
    }

    async fn cut(&mut self, through_unix_ms: i64) {
        self.sync().await;
        let pages = Vec::from_iter(self.page.take());
        self.stream.outbox.push(Parcel { pages, through_unix_ms, ..std::mem::take(&mut self.parcel) });
    }

    async fn release(&mut self) -> Result<()> {
        let (stream, shared) = (self.stream, &self.stream.shared);
        self.announced = None;
        if stream.custody.lock().await.head.is_some() {
            self.save_head(false).await?;
        }
        match shared.tables.refresh(&stream.table).await {
            Err(Error::Refused(Refusal::NoTable(_))) => {}
            known => {
                let known = &*known?;
                stream.say(known, stream.word(known, Hold::Nothing { seen: known.position }, i64::MIN).await?).await?;
            }
        }
        stream.remove_head().await;
        Ok(())
    }

    /// The rows go with their table.
    pub async fn discard(&mut self) {
        for page in self.stream.outbox.clear().into_iter().chain(self.page.take()) {
            self.stream.shared.journal.remove(&page).await;
        }
        self.stream.remove_head().await;
        (self.announced, self.parcel) = (None, Parcel::default());
        self.cutter = Cutter::new(self.cutter.window_s, self.cutter.patience);
    }

    fn now_unix_ms(&self) -> i64 {
        self.stream.shared.ingester.host.unix_ms()
    }
}
