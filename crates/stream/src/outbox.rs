//! The files of one stream that have been cut, and are not listed yet. They go in order, since each one's word covers all before it.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};
use xorcast_catalog::input::{SkipCounts, Spans};
use xorcast_ingest::{Error, Result};

use crate::cutter::{FILE_BYTES_MAX, FILE_ROWS_MAX};
use crate::journal::{Page, Record};

/// A sender that waits for its answer. Its rows' memory is charged until then.
pub(crate) struct Waiter {
    pub reply: oneshot::Sender<Result<()>>,
    pub _charge: OwnedSemaphorePermit,
}

/// What goes into one file, which may be nothing but a word.
pub(crate) struct Parcel {
    pub pages: Vec<Page>,
    /// The writes that are answered only once they are listed.
    pub records: Vec<Record>,
    pub waiters: Vec<Waiter>,
    /// They are dropped once it is listed.
    pub watchers: Vec<oneshot::Sender<()>>,
    /// Those of a write whose rows go into the next file.
    pub spans: Spans,
    pub skips: SkipCounts,
    pub through_unix_ms: i64,
    pub rows: u64,
    /// It may be listed already. Only as the same file would the log know it.
    pub goes_alone: bool,
}

impl Default for Parcel {
    fn default() -> Self {
        let (pages, records, waiters, watchers, spans, skips, rows) = Default::default();
        Self { pages, records, waiters, watchers, spans, skips, through_unix_ms: i64::MIN, rows, goes_alone: false }
    }
}

impl Parcel {
    fn bytes(&self) -> u64 {
        self.pages.iter().map(|it| it.bytes).chain(self.records.iter().map(|it| it.rows.len() as u64)).sum()
    }

    pub fn answer(&mut self, outcome: &Result<()>) {
        self.waiters.drain(..).for_each(|waiter| _ = waiter.reply.send(outcome.clone()));
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    filled: Notify,
    pub emptied: Notify,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Parcel>,
    /// The pages of the parcel that is on its way.
    sending: Option<Vec<Page>>,
    trouble: Option<Error>,
}

impl Outbox {
    /// Parcels that wait together become one file.
    pub fn push(&self, mut new: Parcel) {
        let waiting = &mut self.state.lock().waiting;
        match waiting.back_mut().filter(|last| !last.goes_alone && !new.goes_alone) {
            Some(last) if last.rows + new.rows <= FILE_ROWS_MAX && last.bytes() + new.bytes() <= FILE_BYTES_MAX => {
                last.pages.append(&mut new.pages);
                last.records.append(&mut new.records);
                last.waiters.append(&mut new.waiters);
                last.watchers.retain(|it| !it.is_closed());
                last.watchers.append(&mut new.watchers);
                last.spans.join(&new.spans, 0);
                last.skips.join(&new.skips);
                (last.through_unix_ms, last.rows) =
                    (last.through_unix_ms.max(new.through_unix_ms), last.rows + new.rows);
            }
            _ => waiting.push_back(new),
        }
        self.filled.notify_one();
    }

    /// Call `done` before the next.
    pub async fn next(&self) -> Parcel {
        loop {
            if let state = &mut *self.state.lock()
                && let Some(parcel) = state.waiting.pop_front()
            {
                state.sending = Some(parcel.pages.clone());
                return parcel;
            }
            self.filled.notified().await;
        }
    }

    pub fn done(&self) {
        let state = &mut *self.state.lock();
        (state.sending, state.trouble) = (None, None);
        self.emptied.notify_one();
    }

    /// Gives whether that is news.
    pub fn note_trouble(&self, error: &Error) -> bool {
        self.state.lock().trouble.replace(error.clone()).as_ref() != Some(error)
    }

    /// Why the last try to list a file has failed.
    pub fn trouble(&self) -> Option<Error> {
        self.state.lock().trouble.clone()
    }

    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.waiting.is_empty() && state.sending.is_none()
    }

    /// Oldest first.
    pub fn pages(&self) -> Vec<Page> {
        let State { waiting, sending, .. } = &*self.state.lock();
        sending.iter().chain(waiting.iter().map(|parcel| &parcel.pages)).flatten().cloned().collect()
    }

    /// Gives the pages of all that it had.
    pub fn clear(&self) -> Vec<Page> {
        let pages = self.pages();
        *self.state.lock() = State::default();
        pages
    }
}
