//! What a box keeps of a stream besides its rows: the head on its disk, and the marks that show the disk to be the latest.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::input::{Mark, Marks};
use xorcast_catalog::{Rule, Table};

use crate::Shared;
use crate::front::Past;
use crate::journal::{Head, Page};
use crate::stream::{Event, Stream};
use crate::witness::possible_witnesses;

const ASK_INTERVAL: Duration = Duration::from_secs(3);
/// A quarter of an hour. After that the disk is taken to lack rows, so that later windows need not wait.
const ASKS_MAX: usize = 300;

/// Whether the disk has all that the box answered for before it started.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum DiskCheck {
    /// It has, or the log has heard that it has not.
    #[default]
    Settled,
    Unasked,
    /// For one of these boxes.
    Waiting(String),
    Lacking,
}

impl DiskCheck {
    pub fn trouble(&self) -> Option<String> {
        let Self::Waiting(boxes) = self else { return None };
        Some(format!(
            "only {boxes} can tell whether this box's disk has all the rows that it answered for: start one of them"
        ))
    }
}

impl Shared {
    pub fn next_mark(&self) -> Mark {
        Mark { run: self.run, serial: self.last_serial.fetch_add(1, Ordering::Relaxed) + 1 }
    }

    /// After a start, the box lets go of the streams that the log counts on it for, and its disk lacks. That shows the loss.
    pub async fn report_lost_streams(self: Arc<Self>) {
        let catalog = self.ingester.catalog.unhurried();
        loop {
            sleep(ASK_INTERVAL).await;
            let report = async {
                for (table, source) in catalog.streams_held_by(self.ingester.link.id(), catalog.deadline()).await? {
                    let known = self.tables.latest(&table).await?;
                    if !self.streams.lock().contains_key(&(table, source.name.clone())) {
                        self.send(known, &source.name, Event::Disowned)?;
                    }
                }
                xorcast_ingest::Result::Ok(())
            };
            if catalog.rules().has(Rule::StreamFronts) && report.await.is_ok() {
                return;
            }
        }
    }
}

impl Stream {
    /// After a restart. Gives the source's front, as the last write left it.
    pub async fn take_over(&self, mut head: Head, pages: &mut Vec<Page>) -> Option<i64> {
        let (mut marks, mut front_unix_ms, mut has_hole) = (head.marks.clone(), None, head.is_copy.is_some());
        for mut page in std::mem::take(pages) {
            let records = self.shared.journal.read(&page).await.map(|it| it.records).unwrap_or_default();
            let own_head = records.first().and_then(|it| it.chain?.head);
            if own_head.zip(head.id).is_some_and(|(own, present)| own != present) {
                self.shared.journal.remove(&page).await;
                continue;
            }
            for sync in records.chunk_by(|one, next| one.marks == next.marks) {
                let last = &sync[sync.len() - 1];
                has_hole |= last.chain.and_then(|it| it.previous).is_some_and(|it| marks.lack(it, self.shared.run));
                if last.chain.is_none_or(|it| it.records == sync.len()) {
                    marks.catch_up(&last.marks);
                    (page.marks, front_unix_ms) = (last.marks.clone(), last.front_unix_ms);
                }
            }
            pages.push(Page { records: records.len(), ..page });
        }
        self.shared.last_serial.fetch_max(marks.last().map_or(0, |it| it.serial), Ordering::Relaxed);
        *self.marks.lock() = marks;
        head.past.iter_mut().for_each(|it| it.passed_unix_ms = it.passed_unix_ms.max(front_unix_ms));
        *self.head.lock().await = Some(head);
        self.disk.send_replace(if has_hole { DiskCheck::Lacking } else { DiskCheck::Unasked });
        front_unix_ms
    }

    /// Asks whether another box knows of a sync that the disk lacks. `head` is as the box found it.
    pub async fn check_disk(&self, head: Head) {
        self.await_usual_witness(&head).await;
        // The only box that heard of a sync may be down now.
        let (link, own) = (&self.shared.ingester.link, self.marks.lock().clone());
        let is_settled = || *self.disk.borrow() == DiskCheck::Settled;
        while is_settled() && self.head.lock().await.as_ref().is_some_and(|it| it.began == head.began) {
            let testimony = self.shared.testimony().await;
            if testimony.shows_loss(head.began, &own, self.shared.run) {
                self.disk.send_replace(DiskCheck::Lacking);
                _ = self.events.send(Event::Speak);
            } else if possible_witnesses(link).iter().all(|it| testimony.by_box.contains_key(it)) {
                return;
            }
            drop(testimony);
            sleep(ASK_INTERVAL).await;
        }
    }

    async fn await_usual_witness(&self, head: &Head) {
        let (catalog, link) = (&self.shared.ingester.catalog, &self.shared.ingester.link);
        let is_open = |it: &DiskCheck| matches!(it, DiskCheck::Unasked | DiskCheck::Waiting(_));
        for asks in 1.. {
            // Silence counts only while the rest of the grid is in reach.
            while catalog.position(catalog.deadline()).await.is_err() {
                sleep(ASK_INTERVAL / 10).await;
            }
            let (testimony, grid) = (self.shared.testimony().await, link.grid());
            let shows_loss = testimony.shows_loss(head.began, &self.marks.lock(), self.shared.run);
            let named = Vec::from_iter(head.witnesses.iter().flatten().filter(|it| grid.members.contains_key(it)));
            let has_word = named.is_empty() || named.iter().any(|it| testimony.by_box.contains_key(it));
            drop(testimony);
            let verdict = match shows_loss {
                false if has_word => DiskCheck::Settled,
                false if asks < ASKS_MAX => {
                    DiskCheck::Waiting(Vec::from_iter(named.iter().map(|&&it| grid.name(it))).join(" or "))
                }
                _ => DiskCheck::Lacking,
            };
            self.disk.send_if_modified(|it| is_open(it) && std::mem::replace(it, verdict) != *it);
            if !is_open(&self.disk.borrow()) {
                // Words have said nothing of how far the box has come meanwhile.
                if asks > 1 {
                    _ = self.events.send(Event::Speak);
                }
                return;
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    /// A new head has a mark, so that the log can miss it too.
    pub async fn save_head(&self, table: &Table, is_held: bool) -> io::Result<()> {
        let mut saved = self.head.lock().await;
        let (table, source, witnesses) = (table.clone(), self.source.name.clone(), Some(self.shared.witnesses()));
        let spellings = Some(self.shared.tables.spellings(&self.table));
        let head = match saved.clone() {
            Some(head) => Head { table, is_held, past: Some(self.latest_past(head.past)), ..head },
            None => {
                self.shared.journal.outdate_copies().await?;
                let began = self.shared.next_mark();
                Head {
                    table,
                    source,
                    is_held,
                    marks: Marks::default().with(began),
                    began,
                    id: Some(began),
                    witnesses,
                    spellings,
                    is_copy: None,
                    past: None,
                }
            }
        };
        self.shared.journal.save_head(&head).await?;
        self.marks.lock().catch_up(&head.marks);
        *saved = Some(head);
        Ok(())
    }

    /// What the log knows of the source once it has this box's words.
    fn latest_past(&self, saved: Option<Past>) -> Past {
        let Past { meters, passed_unix_ms } = self.past.lock().or(saved).unwrap_or_default();
        let said_unix_ms = Some(self.said_unix_ms.load(Ordering::Relaxed)).filter(|&it| it > i64::MIN);
        let meters = self.census.lock().map_or(meters, |it| it.after(Some(meters)));
        Past { meters, passed_unix_ms: passed_unix_ms.max(said_unix_ms) }
    }

    pub async fn remove_head(&self) {
        let mut saved = self.head.lock().await;
        if saved.take().is_some() {
            *self.marks.lock() = Marks::default();
            self.disk.send_replace(DiskCheck::Settled);
            _ = self.shared.journal.remove_head(&self.table, &self.source.name).await;
        }
    }

    /// Their rows are listed. Their marks go into the head first, so they stay for the next time if that fails.
    pub async fn remove_pages(&self, pages: &mut Vec<Page>) {
        let mut saved = self.head.lock().await;
        if let Some(head) = saved.as_mut().filter(|_| !pages.is_empty()) {
            let mut new = Head { spellings: Some(self.shared.tables.spellings(&self.table)), ..head.clone() };
            new.past = Some(self.latest_past(head.past));
            if *self.disk.borrow() == DiskCheck::Settled {
                new.witnesses = Some(self.shared.witnesses());
            }
            pages.iter().for_each(|page| new.marks.catch_up(&page.marks));
            let Ok(()) = self.shared.journal.save_head(&new).await else { return };
            *head = new;
        }
        drop(saved);
        for page in pages.drain(..) {
            self.shared.journal.remove(&page).await;
        }
    }

    /// The log has heard of a loss. The head takes another name, or each restart would report that loss again.
    pub async fn note_loss_is_heard(&self) {
        let mut saved = self.head.lock().await;
        let is_lacking = *self.disk.borrow() == DiskCheck::Lacking;
        if let Some(head) = saved.as_mut().filter(|_| is_lacking) {
            self.disk.send_replace(DiskCheck::Settled);
            let new = Head { began: self.shared.next_mark(), is_copy: None, ..head.clone() };
            if self.shared.journal.save_head(&new).await.is_ok() {
                *head = new;
            }
        }
    }
}
