//! Takes a stream's writes as they come: tells the log of this box before the first answer, syncs rows, and cuts files.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xorcast_catalog::Refusal;
use xorcast_catalog::input::{Hold, SkipCounts, Spans, Word};
use xorcast_ingest::{Error, Result};
use xorcast_model::Window;
use xorcast_model::writes::Written;

use crate::Ack;
use crate::custody::DiskCheck;
use crate::cutter::{Cut, Cutter, FILE_ROWS_MAX};
use crate::front::Past;
use crate::journal::{Chain, Head, Page, Record};
use crate::outbox::{Parcel, Waiter};
use crate::skips::Skipper;
use crate::stream::{Arrival, Event, Stream};
use crate::tables::Known;
use crate::witness::no_witness;

/// A box lets go of a source that has moved to another, so that its own death holds back no window.
const MOVED_AFTER: Duration = Duration::from_secs(10);
/// Of a source that is merely silent it lets go late: to take it up again needs the log, which a storm may cut off.
const IDLE_MAX: Duration = Duration::from_secs(25 * 3600);
/// The pauses between them double, from a second to an hour. After that a box lets go when the next window is due.
const LOOKS_FOR_SUCCESSOR: u32 = 13;
const PAST_WAIT_MAX: Duration = Duration::from_secs(2);
const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Released,
    Dropped,
    FoundDropped,
}

pub(crate) struct Desk<'a> {
    stream: &'a Stream,
    inbox: mpsc::UnboundedReceiver<Event>,
    /// They came for the next table of this name.
    deferred: Vec<Event>,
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
    /// Some of those may not be answered on this box's word alone.
    needs_witness: bool,
    skipper: Skipper,
    last_write: Option<Instant>,
    release_at: Instant,
    /// They are dropped once it has let go, or the source writes again.
    release_watchers: Vec<oneshot::Sender<()>>,
}

impl<'a> Desk<'a> {
    pub fn new(stream: &'a Stream, known: Arc<Known>, inbox: mpsc::UnboundedReceiver<Event>) -> Self {
        let cutter = Cutter::new(known.info.window_s, known.info.intake);
        let (deferred, announced, parcel, page, last_serial, unsynced, last_write, release_watchers) =
            Default::default();
        let release_at = Instant::now() + IDLE_MAX;
        Self {
            stream,
            inbox,
            deferred,
            known,
            announced,
            cutter,
            parcel,
            page,
            last_serial,
            unsynced,
            needs_witness: false,
            skipper: Skipper::default(),
            last_write,
            release_at,
            release_watchers,
        }
    }

    pub fn has_no_events(&self) -> bool {
        self.inbox.is_empty() && self.deferred.is_empty()
    }

    /// After a restart.
    pub async fn resume(&mut self, head: Head, mut pages: Vec<Page>) {
        let shared = &self.stream.shared;
        self.announced = head.is_held.then(|| (Ack::Box, shared.ingester.catalog.epoch()));
        self.last_serial = pages.last().map_or(0, Page::serial);
        let listed = head.marks.last().map(|it| it.serial);
        let front_unix_ms = self.stream.take_over(head, &mut pages).await;
        // The next page may have been on its way. Rows that are listed twice would make refused ones seem fewer.
        let next = pages.iter().take_while(|page| page.marks.last().map(|it| it.serial) <= listed).count();
        for (place, page) in pages.into_iter().enumerate() {
            // A row takes a byte or more.
            let (rows, goes_alone) = (page.bytes.min(FILE_ROWS_MAX), place <= next);
            self.stream.outbox.push(Parcel { rows, goes_alone, pages: vec![page], ..Parcel::default() });
        }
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
            let mut events = std::mem::take(&mut self.deferred);
            tokio::select! { biased;
                () = std::future::ready(()), if !events.is_empty() => {}
                _ = self.inbox.recv_many(&mut events, usize::MAX) => {}
                Some(()) = OptionFuture::from(cut_in.map(sleep)) => {}
                () = self.stream.outbox.emptied.notified() => {}
                () = sleep_until(self.release_at), if is_empty => match self.release().await {
                    Ok(()) => return Ending::Released,
                    Err(_) => self.release_at = Instant::now() + RELEASE_RETRY_DELAY,
                },
            }
            if let Some(ending) = self.handle(events).await {
                return ending;
            }
        }
    }

    /// Writes that come together share a sync, and go before the other events, whose word must cover them.
    async fn handle(&mut self, events: Vec<Event>) -> Option<Ending> {
        let own = self.known.table.created_at;
        let ending = events.iter().find_map(|event| match event {
            Event::Dropped(id) if *id == own => Some(Ending::Dropped),
            Event::FoundDropped(id) if *id == own => Some(Ending::FoundDropped),
            Event::Write(arrival) if arrival.known.table.created_at > own => Some(Ending::FoundDropped),
            _ => None,
        });
        if ending.is_some() {
            self.deferred = events;
            self.deferred.retain(|it| matches!(it, Event::Write(arrival) if arrival.known.table.created_at > own));
            return ending;
        }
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
                    if self.announced.is_none() || !self.stream.has_collector().await {
                        self.release_soon();
                    }
                    self.speak().await;
                }
                Event::Defined(known) => _ = self.keep_definition(known).await,
                Event::Owe { known, done } => _ = done.send(self.announce(known, Ack::Box).await),
                Event::Speak => self.speak().await,
                Event::Disowned => {
                    self.announced = None;
                    self.release_soon();
                }
                Event::HandOver { lets_go, done } => {
                    let holds_rows = self.page.is_some() || !self.stream.outbox.is_empty();
                    if lets_go {
                        (self.release_at, self.last_write) = (Instant::now(), None);
                        self.release_watchers.retain(|it| !it.is_closed());
                        self.release_watchers.push(done);
                    } else if holds_rows {
                        self.parcel.watchers.push(done);
                    }
                    if holds_rows {
                        self.cut_now().await;
                    }
                }
                Event::Wake | Event::Dropped(_) | Event::FoundDropped(_) | Event::Write(_) => {}
            }
        }
        None
    }

    fn release_soon(&mut self) {
        self.release_at = self.last_write.map_or(Instant::now(), |at| at + MOVED_AFTER);
    }

    async fn speak(&mut self) {
        if self.announced.is_some() || self.page.is_some() || !self.stream.outbox.is_empty() {
            self.cut_now().await;
        }
    }

    async fn take(&mut self, arrivals: VecDeque<Arrival>) {
        let mut refusal = None;
        for Arrival { known, written, ack, needs_witness, mut waiter } in arrivals {
            // After a loss, the log distrusts windows only as far ahead as it has heard that rows may be.
            let lead_ms = written.sightings.iter().map(|it| it.unix_ms).max().map_or(0, |it| it - self.now_unix_ms());
            let is_further_ahead = self.stream.lead_ms.fetch_max(lead_ms, Ordering::Relaxed)
                + self.cutter.rules.patience.silence_ms()
                < lead_ms
                && self.announced.is_some();
            let was_confirmed = Some(!known.may_be_outdated);
            // Each write would otherwise wait for the log in its turn.
            if refusal.is_none() {
                refusal = self.announce(known, ack).await.err();
            }
            if let Some(error) = refusal.clone() {
                _ = waiter.reply.send(Err(error));
                continue;
            }
            self.cutter.front.past = self.past().await;
            (self.last_write, self.release_at) = (Some(Instant::now()), Instant::now() + IDLE_MAX);
            self.release_watchers.clear();
            let (bytes, row_count, now_unix_ms) =
                (written.rows.len() as u64, written.sightings.len() as u64, self.now_unix_ms());
            let skips = self.count_skips(&written, now_unix_ms);
            let first_window =
                skips.0.keys().map(|it| it.0).fold(self.cutter.first_window(&written.sightings), Window::min);
            // No window would wait for such rows, if they were lost with this disk.
            let is_unguarded = ack == Ack::Box
                && (is_further_ahead || self.may_be_final(first_window, now_unix_ms))
                && !self.stream.shared.ingester.live.is_adrift();
            let (cut, spans) = match row_count {
                0 => (Cut::After { through_unix_ms: self.cutter.cut(now_unix_ms) }, Spans::default()),
                _ => self.cutter.add(&written.sightings, bytes, ack == Ack::Grid || is_unguarded, now_unix_ms),
            };
            self.stream.lead_ms.store(self.cutter.front.lead_ms, Ordering::Relaxed);
            *self.stream.census.lock() = self.cutter.front.census();
            if let Cut::Before { through_unix_ms } = cut {
                (self.parcel.spans, self.parcel.skips) = (spans.clone(), skips.clone());
                self.cut(through_unix_ms).await;
            }
            let (refused_rows, front_unix_ms) = (written.refused_rows(), self.cutter.front_unix_ms());
            let record = Record {
                rows: written.rows,
                row_count,
                refused_rows,
                spans,
                front_unix_ms,
                was_confirmed,
                skips: Some(skips),
                ..Record::default()
            };
            self.parcel.rows += row_count;
            if is_unguarded {
                waiter = self.once_listed(waiter, None);
            }
            if ack == Ack::Box {
                self.unsynced.push((record, waiter));
                self.needs_witness |= needs_witness;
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

    fn count_skips(&mut self, written: &Written, now_unix_ms: i64) -> SkipCounts {
        let Cutter { rules, window_s, ref front, .. } = self.cutter;
        let presumed = Window::containing(front.past.passed_unix_ms.unwrap_or(now_unix_ms).div_euclid(1000), window_s);
        let windows = written.sightings.iter().map(|it| rules.window_of(it, window_s));
        let lateness_s = i64::from(rules.patience.lateness_s.unwrap_or(0));
        let open = front.unix_ms.or(front.past.passed_unix_ms).map(|it| it.div_euclid(1000)).into_iter().flat_map(
            |passed_s| {
                let first = Window::containing(passed_s - lateness_s, window_s).start_unix_s;
                (first..=passed_s).step_by(window_s as usize).map(|start_unix_s| Window { start_unix_s })
            },
        );
        self.skipper.add(written, windows, presumed, open, || self.stream.shared.next_mark())
    }

    /// A box that has restarted on an island goes by its head.
    async fn past(&self) -> Past {
        if self.stream.past.lock().is_none() && !self.stream.shared.ingester.live.is_adrift() {
            _ = timeout(PAST_WAIT_MAX, self.stream.look_up()).await;
        }
        if let Some(past) = *self.stream.past.lock() {
            return past;
        }
        let saved = self.stream.head.lock().await.as_ref().and_then(|it| it.past);
        *self.stream.past.lock().get_or_insert(saved.unwrap_or_default())
    }

    fn may_be_final(&self, window: Window, now_unix_ms: i64) -> bool {
        let (stream, Cutter { rules, window_s, .. }) = (self.stream, &self.cutter);
        let [logged, said, excused] = [&stream.logged_unix_ms, &stream.said_unix_ms, &stream.excused_unix_ms]
            .map(|it| it.load(Ordering::Relaxed));
        let given_up = rules.give_up_after_s.map_or(i64::MIN, |it| now_unix_ms - i64::from(it) * 1000);
        window.close_unix_ms(*window_s) <= excused.min(now_unix_ms).max(given_up)
            || rules.patience.due_unix_ms(window, *window_s).is_some_and(|due| due <= logged.min(now_unix_ms).max(said))
    }

    /// Holds an answer back until the next file is listed. If the box loses the log first, it `refuses`, or else answers.
    fn once_listed(&mut self, Waiter { reply: mut sender, _charge }: Waiter, refuses: Option<Error>) -> Waiter {
        let ((reply, synced), (watcher, listed)) = (oneshot::channel(), oneshot::channel());
        let live = self.stream.shared.ingester.live.clone();
        self.parcel.watchers.push(watcher);
        self.stream.shared.spawn(async move {
            let Ok(outcome) = synced.await else { return };
            let outcome = tokio::select! { biased;
                _ = listed => outcome,
                () = live.until_adrift() => refuses.map_or(outcome, Err),
                () = sender.closed() => return,
            };
            _ = sender.send(outcome);
        });
        Waiter { reply, _charge }
    }

    /// No window may be final without this box's word, from before its first answer.
    async fn announce(&mut self, known: Arc<Known>, ack: Ack) -> Result<()> {
        let (shared, stream) = (&self.stream.shared, self.stream);
        let epoch = shared.ingester.catalog.epoch();
        self.announced.take_if(|(_, then)| *then < epoch);
        let is_announced = self.announced.is_some_and(|(it, _)| it == Ack::Box || ack == Ack::Grid);
        let changed = || Error::unavailable("the table has just changed: send the rows again");
        let confirmed = async || {
            Some(shared.tables.refresh(&stream.table).await?).filter(|it| it.table == known.table).ok_or_else(changed)
        };
        if shared.is_closed() {
            return Err(Error::unavailable("this box is about to stop: write to another"));
        } else if known.table.created_at != self.known.table.created_at {
            return Err(changed());
        } else if known.may_be_outdated && ack == Ack::Grid {
            confirmed().await?;
        }
        self.keep_definition(known.clone()).await?;
        if is_announced {
            return Ok(());
        }
        if ack == Ack::Box {
            self.save_head(false).await?;
        }
        let hold = if ack == Ack::Box { Hold::Rows } else { Hold::Writes };
        let say = async |known: &Known| stream.say(known, stream.word(known, hold, i64::MIN).await?).await;
        match say(&known).await {
            Err(Error::Refused(Refusal::Swept | Refusal::NoTable(_))) => say(&*confirmed().await?).await,
            outcome => outcome,
        }?;
        stream.look_up().await?;
        if ack == Ack::Box {
            self.save_head(true).await?;
        }
        (self.announced, self.release_at) = (Some((ack, epoch)), Instant::now() + IDLE_MAX);
        Ok(())
    }

    async fn keep_definition(&mut self, known: Arc<Known>) -> Result<()> {
        if known.table.created_at == self.known.table.created_at && known.position >= self.known.position {
            if known.table != self.known.table && self.stream.head.lock().await.is_some() {
                self.stream.save_head(&known.table, self.announced.is_some_and(|it| it.0 == Ack::Box)).await?;
            }
            self.go_by(known);
        }
        Ok(())
    }

    fn go_by(&mut self, known: Arc<Known>) {
        (self.cutter.window_s, self.cutter.rules) = (known.info.window_s, known.info.intake);
        self.stream.known.send_replace(known.clone());
        self.known = known;
    }

    async fn save_head(&self, is_held: bool) -> Result<()> {
        Ok(self.stream.save_head(&self.known.table, is_held).await?)
    }

    /// Rows that cannot be synced, or that find no witness, are answered once the grid has them.
    async fn sync(&mut self) {
        let (mut records, waiters): (Vec<_>, Vec<_>) = std::mem::take(&mut self.unsynced).into_iter().unzip();
        if records.is_empty() {
            return;
        }
        let Stream { shared, table, source, .. } = self.stream;
        let mut page = self.page.take().unwrap_or_else(|| {
            // A crash may bring back a page that was removed, so no name is used twice.
            self.last_serial = (self.last_serial + 1).max(self.now_unix_ms().unsigned_abs());
            Page::new(table, &source.name, self.last_serial)
        });
        let (head, needs_witness) = (self.stream.head.lock().await.clone(), std::mem::take(&mut self.needs_witness));
        let (mark, before) = (shared.next_mark(), self.stream.marks.lock().clone());
        let chain = Chain { head: head.as_ref().and_then(|it| it.id), previous: before.last(), records: records.len() };
        records.iter_mut().for_each(|record| record.chain = Some(chain));
        let marks = before.with(mark);
        match shared.journal.append(&mut page, records.clone(), marks.clone()).await {
            Ok(()) => {
                *self.stream.marks.lock() = marks;
                let told = OptionFuture::from(head.as_ref().map(|head| shared.tell_witnesses(head, mark))).await;
                let is_safe = told == Some(true) || !needs_witness;
                self.page = Some(page);
                for waiter in waiters {
                    let waiter = if is_safe { waiter } else { self.once_listed(waiter, Some(no_witness(table))) };
                    _ = waiter.reply.send(Ok(()));
                }
                if !is_safe {
                    _ = self.stream.events.send(Event::Speak);
                }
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
        if matches!(stream.disk_check().await?, DiskCheck::Waiting(_)) {
            return Err(Error::unavailable("its disk may lack rows"));
        }
        self.announced = None;
        if stream.head.lock().await.is_some() {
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
        self.release_watchers.clear();
        Ok(())
    }

    /// Whether some of the rows may have been meant for a new table of this name.
    async fn may_be_for_successor(&self, pages: &[Page]) -> bool {
        for page in pages {
            let contents = self.stream.shared.journal.read(page).await;
            if !contents.is_ok_and(|it| !it.has_lost_rows && it.records.iter().all(|it| it.was_confirmed == Some(true)))
            {
                return true;
            }
        }
        false
    }

    async fn report_loss_to_successor(&self) -> Result<()> {
        let known = match self.stream.shared.tables.refresh(&self.stream.table).await {
            Err(Error::Refused(Refusal::NoTable(_))) => return Ok(()),
            known => known?,
        };
        if crate::check_takes_writes(&known.info).is_ok() {
            let word = self.stream.unchecked_word(&known, Hold::Nothing { seen: known.position });
            self.stream.say(&known, Word { has_lost_rows: true, ..word }).await?;
        }
        Ok(())
    }

    /// The rows go with their table.
    pub async fn discard(&mut self, keeps_copies: bool) {
        let Stream { shared, table, source, .. } = self.stream;
        let pages = Vec::from_iter(self.stream.outbox.clear().into_iter().chain(self.page.take()));
        let is_loss = keeps_copies && self.may_be_for_successor(&pages).await;
        while is_loss && self.report_loss_to_successor().await.is_err() {
            sleep(RELEASE_RETRY_DELAY).await;
        }
        for page in pages {
            if keeps_copies {
                let outcome = shared.journal.set_aside(&page).await;
                tracing::warn!(table, source = source.name, ?outcome, "set aside the rows of a table that is gone");
            }
            shared.journal.remove(&page).await;
        }
        self.stream.remove_head().await;
        self.stream.lagging.send_replace(Default::default());
        self.stream.passed_elsewhere.send_replace(i64::MIN);
        self.stream.said_unix_ms.store(i64::MIN, Ordering::Relaxed);
        *self.stream.census.lock() = None;
        (self.announced, self.parcel, self.release_watchers, self.last_write, self.skipper) = Default::default();
        self.cutter = Cutter::new(self.cutter.window_s, self.cutter.rules);
        if let Some(Event::Write(arrival)) = self.deferred.first() {
            self.go_by(arrival.known.clone());
        } else {
            shared.spawn(let_go_of_successor(shared.clone(), table.clone(), source.name.clone()));
        }
    }

    fn now_unix_ms(&self) -> i64 {
        self.stream.shared.ingester.host.unix_ms()
    }
}

/// A table that is made again counts on the old one's holders.
async fn let_go_of_successor(shared: Arc<crate::Shared>, table: String, source: String) {
    for look in 0..LOOKS_FOR_SUCCESSOR {
        sleep(Duration::from_secs(1 << look)).await;
        if let Ok(known) = shared.tables.refresh(&table).await {
            let is_written_to = shared.streams.lock().contains_key(&(table, source.clone()));
            if !is_written_to {
                _ = shared.send(known, &source, Event::Disowned);
            }
            return;
        }
    }
}
