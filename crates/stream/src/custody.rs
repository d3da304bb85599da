//! What a box keeps of a stream besides its rows: the head on its disk, and the marks that show the disk to be the latest.

use std::io;
use std::sync::atomic::Ordering;

use xorcast_catalog::Table;
use xorcast_catalog::input::{Mark, Marks};

use crate::Shared;
use crate::journal::{Head, Page};
use crate::stream::Stream;

/// Its lock is held while the head is saved.
#[derive(Default)]
pub(crate) struct Custody {
    /// As it is on the disk.
    pub head: Option<Head>,
    /// The head is from an earlier run, and the log has not heard what the neighbours say of it.
    pub is_unchecked: bool,
}

impl Shared {
    pub fn next_mark(&self) -> Mark {
        Mark { run: self.run, serial: self.last_serial.fetch_add(1, Ordering::Relaxed) + 1 }
    }
}

impl Stream {
    /// After a restart. Gives the source's front, as the last write left it.
    pub async fn take_over(&self, head: Head, pages: &mut [Page]) -> Option<i64> {
        let (mut marks, mut front_unix_ms) = (head.marks.clone(), None);
        for page in pages {
            if let Some(last) = self.shared.journal.read(page).await.ok().and_then(|mut it| it.records.pop()) {
                marks.catch_up(&last.marks);
                (page.marks, front_unix_ms) = (last.marks, last.front_unix_ms);
            }
        }
        self.shared.last_serial.fetch_max(marks.last().map_or(0, |it| it.serial), Ordering::Relaxed);
        *self.marks.lock() = marks;
        *self.custody.lock().await = Custody { head: Some(head), is_unchecked: true };
        front_unix_ms
    }

    /// A new head has a mark, so that the log can miss it too.
    pub async fn save_head(&self, table: &Table, is_held: bool) -> io::Result<()> {
        let mut custody = self.custody.lock().await;
        let (table, source) = (table.clone(), self.source.name.clone());
        let head = match custody.head.clone() {
            Some(head) => Head { table, is_held, ..head },
            None => {
                let began = self.shared.next_mark();
                Head { table, source, is_held, marks: Marks::default().with(began), began }
            }
        };
        self.shared.journal.save_head(&head).await?;
        self.marks.lock().catch_up(&head.marks);
        custody.head = Some(head);
        Ok(())
    }

    pub async fn remove_head(&self) {
        let mut custody = self.custody.lock().await;
        if std::mem::take(&mut *custody).head.is_some() {
            *self.marks.lock() = Marks::default();
            _ = self.shared.journal.remove_head(&self.table, &self.source.name).await;
        }
    }

    /// Their rows are listed. Their marks go into the head first, so they stay for the next time if that fails.
    pub async fn remove_pages(&self, pages: &mut Vec<Page>) {
        let mut custody = self.custody.lock().await;
        if let Some(head) = custody.head.as_mut().filter(|_| !pages.is_empty()) {
            let mut new = head.clone();
            pages.iter().for_each(|page| new.marks.catch_up(&page.marks));
            let Ok(()) = self.shared.journal.save_head(&new).await else { return };
            *head = new;
        }
        drop(custody);
        for page in pages.drain(..) {
            self.shared.journal.remove(&page).await;
        }
    }

    /// Whether a neighbour knows of a sync that the disk lacks. Call `note_heard` once the log has this in a word.
    pub async fn is_behind(&self) -> xorcast_ingest::Result<bool> {
        let began = match &*self.custody.lock().await {
            Custody { head: Some(head), is_unchecked: true } => head.began,
            _ => return Ok(false),
        };
        let known = self.shared.witnessed().await?.get(&began);
        let own = self.marks.lock();
        Ok(known.into_iter().flat_map(Marks::iter).any(|it| own.lack(it, self.shared.run)))
    }

    /// After a loss the head takes another name, or each restart would report that loss again.
    pub async fn note_heard(&self, has_lost_rows: bool) {
        let mut custody = self.custody.lock().await;
        if std::mem::take(&mut custody.is_unchecked)
            && let Some(head) = custody.head.as_mut().filter(|_| has_lost_rows)
        {
            let new = Head { began: self.shared.next_mark(), ..head.clone() };
            if self.shared.journal.save_head(&new).await.is_ok() {
                *head = new;
            }
        }
    }
}
