//! Every box gets a spool with a file and a receipt in it, before the table is made or just after.

use std::path::Path;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::Window;
use xorcast_node::Node;

use super::WHO;
use super::plot::TABLE;
use super::record::Content;
use super::spool::ROOT;
use crate::Promise;
use crate::script::{PROGRESS_LIMIT, until};
use crate::world::World;

const WINDOW_S: u32 = 900;
/// A spool without leases or notices takes a file once it has not changed for 90 s.
const ONE_WAIT: Duration = Duration::from_secs(100);
const WAIT_FOR_THE_TABLE: Duration = Duration::from_secs(20);

/// Notes the seconds until every spool is empty, and the busiest segment's bytes before and after the table is made.
pub async fn first_start(world: &World<'_>, is_table_late: bool) {
    let grid = &world.scenario.grid;
    let airtime = || grid.segments().into_iter().map(|it| world.network.traffic(it).bytes).max().unwrap_or(0);
    let idle_since = airtime();
    is_table_late.then(|| fill_spools(world));
    sleep(WAIT_FOR_THE_TABLE).await;
    let (began, busy_since) = (Instant::now(), airtime());

    let waiting = || world.premises.values().filter(|it| it.spool.is_behind()).count();
    let has_table = create_table(world).await;
    (!is_table_late).then(|| fill_spools(world));
    if !has_table || !until(5 * PROGRESS_LIMIT, async || waiting() == 0).await {
        return world.history.broke(Promise::Progress, format!("{} spools never emptied", waiting()));
    }
    let (took, idle, busy) = (began.elapsed(), busy_since - idle_since, airtime() - busy_since);
    world
        .history
        .note(format_args!("every spool is empty after {took:?} and {busy} bytes; the wait took {idle} bytes"));
}

/// The spools, which keep asking for the table, have the longest wait for a file to settle. They must not wait twice.
pub async fn make_table_after(world: &World<'_>, delay: Duration) {
    world.premises.values().for_each(|it| it.spool.blind());
    fill_spools(world);
    sleep(delay).await;
    let has_table = create_table(world).await;
    // These are still settling when the first ones are taken.
    sleep(Duration::from_secs(5)).await;
    world.premises.values().for_each(|it| it.spool.put(&Path::new(ROOT).join(TABLE).join("01.csv"), b""));
    let is_empty = async || world.premises.values().all(|it| it.spool.waiting().is_empty());
    if !has_table || !until(ONE_WAIT, is_empty).await {
        world.history.broke(Promise::Progress, format!("a spool took longer than {ONE_WAIT:?}"));
    }
}

async fn create_table(world: &World<'_>) -> bool {
    let create = async |node: &Node| node.create_table(WHO, format!("{TABLE} {WINDOW_S}")).await.is_ok();
    until(PROGRESS_LIMIT, async || world.ask(world.any_box(), PROGRESS_LIMIT, create).await == Some(true)).await
}

fn fill_spools(world: &World<'_>) {
    let (folder, window) = (Path::new(ROOT).join(TABLE), Window::containing(world.unix_ms() / 1000 - 1, WINDOW_S));
    for (node, premises) in &world.premises {
        let text = xorcast_toy::timed_file(&[((node.0.into(), 1), Some(window.start_unix_s))]);
        let Content { text, sha256, .. } = Content::new(text, WINDOW_S);
        premises.spool.put(&folder.join("00.csv"), text.as_bytes());
        premises.spool.put(&folder.join(format!("{window}.receipt")), format!("{sha256}  00.csv\n").as_bytes());
    }
}
