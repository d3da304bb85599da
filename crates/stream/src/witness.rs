//! Other boxes remember a box's latest marks. The log hears of those only with the next file, up to a minute later.

mod memory;

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::SelectAll;
use tokio::time::{Instant, sleep};
use xorcast_catalog::input::{Mark, Marks};
use xorcast_ingest::Error;
use xorcast_model::{NodeId, cbor};
use xorcast_net::{Class, Link, Service};
use xorcast_store::Disk;

use self::memory::{Memory, Witnessed};
use crate::Shared;
use crate::journal::Head;

const TELL: Service = Service(122);
const ASK: Service = Service(123);
const WITNESSES: usize = 2;
/// For a box whose own segment has none that answers.
const FAR_WITNESSES: usize = 4;
/// After this, twice as many more are told.
const TELL_WAIT_MAX: Duration = Duration::from_millis(500);
const ASK_WAIT_MAX: Duration = Duration::from_secs(2);

/// What other boxes have said of this one's earlier runs.
#[derive(Default)]
pub(crate) struct Testimony {
    pub by_box: BTreeMap<NodeId, Witnessed>,
    asked_at: Option<Instant>,
}

impl Testimony {
    /// Of the stream that `began` so, on a disk that has these marks.
    pub fn shows_loss(&self, began: Mark, own: &Marks, run: u64) -> bool {
        let mut known = self.by_box.values().filter_map(|it| it.get(&began)).flat_map(Marks::iter);
        known.any(|it| own.lack(it, run) && !own.have_outlived(it))
    }
}

pub(crate) async fn serve(link: &Link, disk: Arc<dyn Disk>) -> std::io::Result<()> {
    let told = Arc::new(Memory::open(disk).await?);
    let asked = told.clone();
    // An empty answer says that the mark is kept.
    link.serve(TELL, move |from, request| {
        let memory = told.clone();
        async move {
            match cbor::decode::<(Mark, Mark)>(&request) {
                Ok((began, mark)) if memory.keep((from, began, mark)).await.is_ok() => Default::default(),
                _ => cbor::encode(&false),
            }
        }
    });
    link.serve(ASK, move |from, _| ready(cbor::encode(&asked.of(from))));
    Ok(())
}

/// The other boxes of its segment from the next one on, and then a few of other segments.
pub(crate) fn possible_witnesses(link: &Link) -> Vec<NodeId> {
    let (grid, own) = (link.grid(), link.id());
    let others = grid.nodes().filter(|&it| it > own).chain(grid.nodes().filter(|&it| it < own));
    let (near, far): (Vec<_>, Vec<_>) = others.partition(|&it| grid.segment_of(it) == grid.segment_of(own));
    near.into_iter().chain(far.into_iter().take(FAR_WITNESSES)).collect()
}

fn candidates(link: &Link) -> Vec<NodeId> {
    possible_witnesses(link).into_iter().filter(|&it| link.is_up(it)).collect()
}

pub(crate) fn no_witness(table: &str) -> Error {
    Error::unavailable(format!(
        "this box hears no other, so nobody would miss these rows if its disk were put back: send them again, here or to \
         another box. To take that risk from now on, run ALTER TABLE {table} SET (lone_writes = 'accept')"
    ))
}

impl Shared {
    /// Those that are told first.
    pub fn witnesses(&self) -> Vec<NodeId> {
        candidates(&self.ingester.link).into_iter().take(WITNESSES).collect()
    }

    pub fn is_alone(&self) -> bool {
        self.ingester.live.is_adrift() && candidates(&self.ingester.link).is_empty()
    }

    /// Gives whether a witness has the mark. If none has, all have been tried.
    pub async fn tell_witnesses(&self, &Head { began, ref witnesses, .. }: &Head, mark: Mark) -> bool {
        let (link, mut answers) = (&self.ingester.link, SelectAll::new());
        let (mut untold, mut count) = (candidates(link), WITNESSES);
        while !untold.is_empty() {
            let next = Vec::from_iter(untold.drain(..count.min(untold.len())));
            answers.push(Box::pin(link.multicall(&next, TELL, Class::Control, cbor::encode(&(began, mark)))));
            let in_time = answers.by_ref().take_until(sleep(TELL_WAIT_MAX.mul_f64(link.slowness())));
            let keepers = in_time.filter_map(|(id, answer)| ready(answer.is_ok_and(|it| it.is_empty()).then_some(id)));
            if let Some(witness) = std::pin::pin!(keepers).next().await {
                // After a restart, only the usual ones are waited for.
                match witnesses.iter().flatten().any(|&it| it == witness) {
                    true => self.journal.note_witnessed(),
                    false => _ = self.journal.outdate_copies().await,
                }
                return true;
            }
            count *= 2;
        }
        _ = self.journal.outdate_copies().await;
        // A grid of one box has its log on the same disk.
        link.grid().members.len() == 1
    }

    /// Asks those that have not answered since the start, unless another stream has just done so.
    pub async fn testimony(&self) -> tokio::sync::MutexGuard<'_, Testimony> {
        let (link, needed_at) = (&self.ingester.link, Instant::now());
        let mut testimony = self.testimony.lock().await;
        if testimony.asked_at < Some(needed_at) {
            let unheard = Vec::from_iter(candidates(link).into_iter().filter(|it| !testimony.by_box.contains_key(it)));
            let answers = link.multicall(&unheard, ASK, Class::Control, Default::default());
            let answers: Vec<_> = answers.take_until(sleep(ASK_WAIT_MAX.mul_f64(link.slowness()))).collect().await;
            testimony
                .by_box
                .extend(answers.into_iter().filter_map(|(id, it)| Some((id, cbor::decode(&it.ok()?).ok()?))));
            testimony.asked_at = Some(Instant::now());
        }
        testimony
    }
}
