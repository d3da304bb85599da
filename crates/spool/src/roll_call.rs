//! Finds out which boxes do not feed a table.
//!
//! A box says for itself that it has a folder. But one that is down, or cannot use its folder, says nothing, and results
//! would be final without it. So once any box feeds a table, the log counts on every box until that box denies it, and
//! again whenever it is silent, for the windows that it has not answered for. A table whose sources are announced needs none of this.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xorcast_catalog::Error::Refused;
use xorcast_catalog::input::Denial;
use xorcast_catalog::{Catalog, Intake, Leadership, Refusal, input};
use xorcast_ingest::{Ingester, Result};
use xorcast_model::{NodeId, wire};
use xorcast_net::{Class, Link, Service};

use crate::Spool;
use crate::sources::runs_of;

const HAS_FOLDER: Service = Service(66);
/// The same, but a box with a folder does not tell the log again, which would have a stopped source feed.
const STILL_HAS_FOLDER: Service = Service(75);
const CALL_THE_ROLL: Service = Service(76);
/// Unless a job waits, the leader asks a hundred boxes a second at most.
const REST_PER_BOX: Duration = Duration::from_millis(10);
const TELL_WAIT_MAX: Duration = Duration::from_secs(1);
const INTERVAL_MIN: Duration = Duration::from_millis(200);
const INTERVAL_MAX: Duration = Duration::from_millis(3_200);

pub(crate) async fn run(spool: Spool) {
    let ingester = &spool.ingester;
    for service in [HAS_FOLDER, STILL_HAS_FOLDER] {
        let spool = spool.clone();
        ingester.link.serve(service, move |_, request| {
            let table = wire::decode::<String>(&request).unwrap_or_default();
            let has_folder = spool.table_folders().map_or(true, |names| {
                // As in SQL, a table's name may be given in any letter case.
                let own: Vec<_> = names.into_iter().filter(|it| *it == table || it.to_lowercase() == table).collect();
                if service == HAS_FOLDER {
                    spool.status.note_asked_about(&own);
                }
                !own.is_empty()
            });
            let catalog = spool.ingester.catalog.clone();
            async move { wire::encode(&(has_folder || !has_handed_in(&catalog).await)) }
        });
    }
    let (own, turn) = (ingester.clone(), Arc::new(Mutex::new(())));
    ingester.link.serve(CALL_THE_ROLL, move |_, request| {
        let (Ingester { link, catalog, host, .. }, turn) = (own.clone(), turn.clone());
        async move {
            // Many queries may wait for one call, after which the others find nobody to ask.
            let _turn = turn.lock().await;
            let (table, now_unix_ms) = (wire::decode(&request), host.grid_unix_ms().await);
            if let (Some(lead), Ok(table), Ok(now_unix_ms)) = (catalog.leading(), table, now_unix_ms) {
                _ = call_the_roll(&link, &lead, table, now_unix_ms).await;
            }
            wire::encode(&())
        }
    });
    let duties =
        async |lead| _ = tokio::join!(keep_calling(&ingester.link, &lead), keep_denials_fresh(ingester, &lead));
    ingester.catalog.while_leading(duties).await;
}

/// After a forced recovery, this box may know of a pusher that the log lacks. The log says what is unlisted only after that.
async fn has_handed_in(catalog: &Catalog) -> bool {
    let was_never_recovered = catalog.leader().borrow().is_some() && catalog.epoch() == 0;
    was_never_recovered || catalog.unlisted(Vec::new(), catalog.deadline()).await.is_ok()
}

/// Has every spool look a table up again. One that misses this learns of the change before it lists or refuses a file.
pub async fn tell_of_change(link: &Link, table: &str) {
    let boxes: Vec<_> = link.grid().nodes().filter(|&id| link.is_up(id)).collect();
    _ = timeout(
        TELL_WAIT_MAX,
        link.multicall_by_segment(&boxes, HAS_FOLDER, Class::Control, wire::encode(&table)).count(),
    )
    .await;
}

/// Boxes that have a folder may take long to say so on a thin link, and asking them again would only fill it.
async fn keep_calling(link: &Link, lead: &Leadership) {
    let mut interval = INTERVAL_MIN;
    loop {
        let pause = interval.mul_f64(link.slowness());
        sleep(pause).await;
        let mut is_waiting = false;
        for table in lead.state(|state| state.input().tables()) {
            is_waiting |= call(link, lead, table.name, pause * 2).await.unwrap_or(true);
        }
        interval = if is_waiting { INTERVAL_MAX.min(interval * 2) } else { INTERVAL_MIN };
    }
}

/// Whether some box that is up has still to be heard from.
async fn call(link: &Link, lead: &Leadership, table: String, patience: Duration) -> Result<bool> {
    let unheard = lead.state(|state| state.input().unheard(&table, link.grid().nodes()));
    let mut presumed: BTreeSet<_> = unheard.iter().filter(|(_, is_counted)| !is_counted).map(|&(id, _)| id).collect();
    let grid = link.grid();
    if grid.nodes().any(|id| !link.is_up(id)) {
        presumed.extend(may_feed_by_now(link, lead, &table).into_iter().filter(|&id| !link.is_up(id)));
    }
    let asked: Vec<_> = unheard.into_iter().map(|(id, _)| id).filter(|&id| link.is_up(id)).collect();
    let without = denials(link, HAS_FOLDER, &asked, &table, patience).await;
    let is_waiting = without.len() < asked.len();
    if !(presumed.is_empty() && without.is_empty()) {
        lead.propose(input::Command::Intake { table, intake: Intake::RollCall { presumed, without } }.into()).await?;
    }
    Ok(is_waiting)
}

/// Has the boxes without a folder answer for every window that is over, and the log count on those that do not. Gives
/// whether there are any such.
pub async fn call_the_roll(link: &Link, lead: &Leadership, table: String, now_unix_ms: i64) -> Result<bool> {
    let unix_s = now_unix_ms.div_euclid(1000);
    let (asked, seen) = lead.state(|state| (state.input().roll_to_call(&table, unix_s), state.position()));
    if asked.is_empty() {
        return Ok(false);
    }
    // One that has left the grid can feed nothing.
    let members = &asked & &link.grid().nodes().collect();
    let up = Vec::from_iter(members.iter().copied().filter(|&id| link.is_up(id)));
    let presumed = &members - &denials(link, HAS_FOLDER, &up, &table, TELL_WAIT_MAX.mul_f64(link.slowness())).await;
    note_denials(lead, &table, &asked - &presumed, Denial { seen, unix_s }).await?;
    if presumed.is_empty() {
        return Ok(false);
    }
    let intake = Intake::RollCall { presumed, without: BTreeSet::new() };
    Ok(lead.propose(input::Command::Intake { table, intake }.into()).await.map(|_| true)?)
}

/// For a pin on any box. If the log wants the roll called first, the leader does so and the pin is tried again.
pub async fn with_roll_called<T, F: Future<Output = xorcast_catalog::Result<T>>>(
    link: &Link,
    catalog: &Catalog,
    deadline: Instant,
    pin: impl Fn() -> F,
) -> xorcast_catalog::Result<T> {
    let mut pause = Duration::ZERO;
    loop {
        let outcome = pin().await;
        let Err(Refused(Refusal::RollNotCalled(table))) = &outcome else { return outcome };
        if Instant::now() + pause >= deadline {
            return outcome;
        }
        sleep(pause).await;
        let leader = *catalog.leader().borrow();
        if let Some(leader) = leader {
            _ = timeout_at(deadline, link.call(leader, CALL_THE_ROLL, Class::Control, wire::encode(table))).await;
        }
        pause = INTERVAL_MIN.min(pause * 2 + REST_PER_BOX);
    }
}

/// So that a box that dies has answered for the windows that no job has read, and one that was stopped is found to be
/// back. A table without news costs nothing.
async fn keep_denials_fresh(Ingester { link, host, .. }: &Ingester, lead: &Leadership) {
    loop {
        let mut rest = INTERVAL_MIN;
        for table in lead.state(|state| state.input().tables()) {
            let (idle, seen) = lead.state(|state| (state.input().may_deny(&table.name), state.position()));
            let asked = Vec::from_iter(link.grid().nodes().filter(|&id| idle.contains(&id) && link.is_up(id)));
            if !asked.is_empty()
                && let Ok(now_unix_ms) = host.grid_unix_ms().await
            {
                let patience = TELL_WAIT_MAX.mul_f64(link.slowness());
                let without = denials(link, STILL_HAS_FOLDER, &asked, &table.name, patience).await;
                rest += REST_PER_BOX * asked.len() as u32 + TELL_WAIT_MAX * u32::from(without.len() < asked.len());
                let denial = Denial { seen, unix_s: now_unix_ms.div_euclid(1000) };
                _ = note_denials(lead, &table.name, without, denial).await;
            }
        }
        sleep(rest.mul_f64(link.slowness())).await;
    }
}

async fn note_denials(lead: &Leadership, table: &str, boxes: BTreeSet<NodeId>, denial: Denial) -> Result<()> {
    if !boxes.is_empty() {
        let intake = Intake::Denials { boxes: runs_of(boxes), denial };
        lead.propose(input::Command::Intake { table: table.to_owned(), intake }.into()).await?;
    }
    Ok(())
}

fn may_feed_by_now(link: &Link, lead: &Leadership, table: &str) -> BTreeSet<NodeId> {
    let grid = link.grid();
    let boxes = lead.state(|state| state.input().may_feed_by_now(table, grid.members.len()));
    grid.nodes().filter(|id| boxes.contains(id)).collect()
}

/// Those of these boxes that say in time that they have no folder for the table.
async fn denials(link: &Link, service: Service, asked: &[NodeId], table: &str, patience: Duration) -> BTreeSet<NodeId> {
    let mut without = BTreeSet::new();
    let answers = link.multicall_by_segment(asked, service, Class::Control, wire::encode(&table));
    let denials = answers.for_each(|(id, answer)| {
        let has_folder = answer.ok().and_then(|answer| wire::decode::<bool>(&answer).ok());
        without.extend((has_folder == Some(false)).then_some(id));
        std::future::ready(())
    });
    _ = timeout(patience, denials).await;
    without
}
