//! From a write that has been read to its stream.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;
use xorcast_catalog::input::{LOAD_PARTS_MAX, Rule, WIDE_PARTS_MAX, WIDE_WINDOWS_MIN};
use xorcast_ingest::{self as ingest, Error::Unavailable};
use xorcast_model::writes::{Sighting, Written};

use crate::outbox::Waiter;
use crate::request::Sender;
use crate::stream::{Arrival, Event};
use crate::tables::Known;
use crate::witness::no_witness;
use crate::{Ack, Error, MEMORY_BYTES, Request, Shared};

/// What a write takes besides its rows.
const WRITE_BYTES: usize = 1 << 10;
const ROOM_WAIT_MAX: Duration = Duration::from_secs(2);

impl Shared {
    /// Gives where its answer will come.
    pub async fn admit(
        self: &Arc<Self>,
        known: Arc<Known>,
        written: Written,
        &Request { ack, ref source, .. }: &Request,
        sender: Sender,
    ) -> Result<oneshot::Receiver<ingest::Result<()>>, Error> {
        self.check_room_in_log(&known, count_windows(&known, &written)?).await?;
        // A collector's rows are on this disk alone either way, and live results can use them only once they are taken.
        let needs_witness = ack == Ack::Box && sender != Sender::Collector && !known.info.intake.accepts_lone_writes;
        if needs_witness && self.is_alone() {
            return Err(no_witness(&known.table.name).into());
        }
        if ack == Ack::Box {
            self.journal.check_room(written.rows.len() as u64).await.map_err(ingest::Error::from)?;
        } else if let Some(error) = self.trouble(&known.table.name, source) {
            return Err(ingest::Error::unavailable(error).into());
        }
        let bytes = WRITE_BYTES + written.rows.len() + written.sightings.len() * size_of::<Sighting>();
        let charge = self.memory.clone().try_acquire_many_owned(bytes.min(MEMORY_BYTES) as u32);
        let _charge = charge.map_err(|_| Unavailable("this box has too many writes under way".into()))?;
        let (reply, answer) = oneshot::channel();
        let arrival = Arrival { known: known.clone(), written, ack, needs_witness, waiter: Waiter { reply, _charge } };
        self.send(known, source, Event::Write(arrival))?;
        Ok(answer)
    }

    /// Without the log nothing is listed, and the box's own room is the limit.
    async fn check_room_in_log(&self, known: &Known, windows: usize) -> Result<(), Error> {
        let catalog = &self.ingester.catalog;
        if windows < WIDE_WINDOWS_MIN || !catalog.rules().has(Rule::ProvedStreams) || self.ingester.live.is_adrift() {
            return Ok(());
        }
        let room =
            timeout(ROOM_WAIT_MAX, catalog.room_for_wide_writes(known.table.name.clone(), catalog.deadline())).await;
        match room {
            Ok(Ok(room)) if room < windows as u64 => Err(Error::TooLarge(format!(
                "this write has rows of {windows} windows. Writes of {WIDE_WINDOWS_MIN} or more may have {WIDE_PARTS_MAX} \
                 together until they expire, and {room} are left. Check the sender's times, or use `xorcast load` for history"
            ))),
            _ => Ok(()),
        }
    }
}

/// Each takes room in every voter.
fn count_windows(known: &Known, written: &Written) -> Result<usize, Error> {
    let (mut windows, info) = (BTreeSet::new(), &known.info);
    let good = written.sightings.iter().map(|it| info.intake.window_of(it, info.window_s));
    for window in good.chain(written.refused_by_window.keys().copied()) {
        windows.insert(window);
        if windows.len() > LOAD_PARTS_MAX {
            return Err(Error::TooLarge(format!("a write may have rows of {LOAD_PARTS_MAX} windows")));
        }
    }
    Ok(windows.len())
}
