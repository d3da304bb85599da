//! Finds out which boxes do not feed a table.
//!
//! A box says for itself that it has a folder. But one that is down, or cannot use its folder, says nothing, and results
//! would be final without it. So once any box feeds a table, the log counts on every box until that box denies it, and
//! again whenever it is silent. A table whose sources are announced needs none of this.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Catalog, Intake, Leadership, Rule, input};
use xorcast_ingest::Result;
use xorcast_model::{NodeId, wire};
use xorcast_net::{Class, Link, Service};

use crate::Spool;

const HAS_FOLDER: Service = Service(66);
const TELL_WAIT_MAX: Duration = Duration::from_secs(1);
const INTERVAL_MIN: Duration = Duration::from_millis(200);
const INTERVAL_MAX: Duration = Duration::from_millis(3_200);

pub(crate) async fn run(spool: Spool) {
    let ingester = spool.ingester.clone();
    ingester.link.serve(HAS_FOLDER, move |_, request| {
        let table = wire::decode::<String>(&request).unwrap_or_default();
        let has_folder = spool.table_folders().map_or(true, |names| {
            // As in SQL, a table's name may be given in any letter case.
            let own: Vec<_> = names.into_iter().filter(|it| *it == table || it.to_lowercase() == table).collect();
            spool.status.asked_about.lock().extend(own.iter().cloned());
            !own.is_empty()
        });
        let catalog = spool.ingester.catalog.clone();
        async move { wire::encode(&(has_folder || !has_handed_in(&catalog).await)) }
    });
    ingester.catalog.while_leading(|lead| keep_calling(&ingester.link, lead)).await;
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
async fn keep_calling(link: &Link, lead: Leadership) {
    let mut interval = INTERVAL_MIN;
    loop {
        let pause = interval.mul_f64(link.slowness());
        sleep(pause).await;
        let mut is_waiting = false;
        for table in lead.state(|state| state.input().tables()) {
            is_waiting |= call(link, &lead, table.name, pause * 2).await.unwrap_or(true);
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
    let without = denials(link, &asked, &table, patience).await;
    let is_waiting = without.len() < asked.len();
    if !(presumed.is_empty() && without.is_empty()) {
        lead.propose(input::Command::Intake { table, intake: Intake::RollCall { presumed, without } }.into()).await?;
    }
    Ok(is_waiting)
}

/// A box may have been silent for less long than it takes to notice. So before a result can be final, those that had no
/// folder for the table say so again. Gives whether the log counts on any of them now.
pub async fn call_the_roll(link: &Link, lead: &Leadership, table: String) -> Result<bool> {
    if !lead.state(|state| state.input().rules().has(Rule::DeclaredSources)) {
        return Ok(false);
    }
    let asked = may_feed_by_now(link, lead, &table);
    let up = Vec::from_iter(asked.iter().copied().filter(|&id| link.is_up(id)));
    let presumed = &asked - &denials(link, &up, &table, TELL_WAIT_MAX.mul_f64(link.slowness())).await;
    if presumed.is_empty() {
        return Ok(false);
    }
    let intake = Intake::RollCall { presumed, without: BTreeSet::new() };
    Ok(lead.propose(input::Command::Intake { table, intake }.into()).await.map(|_| true)?)
}

fn may_feed_by_now(link: &Link, lead: &Leadership, table: &str) -> BTreeSet<NodeId> {
    let grid = link.grid();
    let boxes = lead.state(|state| state.input().may_feed_by_now(table, grid.members.len()));
    grid.nodes().filter(|id| boxes.contains(id)).collect()
}

/// Those of these boxes that say in time that they have no folder for the table.
async fn denials(link: &Link, asked: &[NodeId], table: &str, patience: Duration) -> BTreeSet<NodeId> {
    let mut without = BTreeSet::new();
    let answers = link.multicall_by_segment(asked, HAS_FOLDER, Class::Control, wire::encode(&table));
    let denials = answers.for_each(|(id, answer)| {
        let has_folder = answer.ok().and_then(|answer| wire::decode::<bool>(&answer).ok());
        without.extend((has_folder == Some(false)).then_some(id));
        std::future::ready(())
    });
    _ = timeout(patience, denials).await;
    without
}
