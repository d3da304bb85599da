//! One window of a schedule, with rounds, a job and a revision.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_model::{Digest, NodeId, Window};
use xorcast_node::{Delivery, Node, api};

use crate::Promise;
use crate::engine::rows_of;
use crate::script::{PROGRESS_LIMIT, VERBS, until};
use crate::world::World;

const WHO: &str = "simulator";
const TABLE: &str = "live";
const WINDOW_S: u32 = 3;
/// Long enough for a round to begin in between. The last of them comes after the close.
const FILE_GAP: Duration = Duration::from_millis(700);
const FILES_PER_BOX: u32 = 6;

pub async fn feed_a_schedule(world: &World<'_>, seed: u8) {
    let window = Window::containing(world.unix_ms() / 1000 + i64::from(WINDOW_S), WINDOW_S);
    let set_up = async |node: &Node| {
        node.create_table(WHO, format!("{TABLE} {WINDOW_S}")).await?;
        let sql = format!("{} {TABLE}", VERBS[usize::from(seed / 2) % VERBS.len()]);
        let (from, grace_s) = (Some(window.to_string()), Some(0.3));
        node.set_schedule(WHO, api::SetSchedule { name: TABLE.into(), sql, from, grace_s, ..Default::default() }).await
    };
    world.ask(world.any_box(), PROGRESS_LIMIT, set_up).await.expect("no call has been meddled with").unwrap();
    sleep(Duration::from_millis((window.start_unix_s * 1000 - world.unix_ms()).max(0) as u64)).await;
    let send = async |(node, number): (NodeId, u32)| {
        sleep(FILE_GAP * number).await;
        let name = format!("{node}-{number}");
        let file = Delivery { path: name.clone().into(), content: Some(Digest::of(name.as_bytes())), name };
        world.ask(node, FILE_GAP, async |it| it.ingest(WHO, TABLE, Some(window), vec![file]).await).await;
    };
    let origins = world.scenario.grid.nodes().step_by(2);
    join_all(origins.flat_map(|node| (0..FILES_PER_BOX).map(move |number| send((node, number))))).await;
    sleep(FILE_GAP).await;
}

/// Each that has committed must be the reference run on its own input.
pub async fn check_results(world: &World<'_>) {
    let check = async |node: &Node| {
        for job in node.jobs(None, 100).await.ok()?.into_iter().filter(|it| it.state == api::JobState::Committed) {
            let input =
                node.catalog.pinned_input(job.job_id.clone(), Instant::now() + PROGRESS_LIMIT).await.ok()?.ok()?;
            let rows = Vec::from_iter(input.files.values().flatten().flat_map(|file| rows_of(&file.name)));
            let pieces: Vec<_> = node.output(&job.job_id, 0).await.ok()?.pieces.try_collect().await.ok()?;
            if pieces.concat() != xorcast_toy::reference(input.query.sql.split(' ').next()?, &rows) {
                world.history.broke(Promise::RightBytes, format!("job {} differs from the reference run", job.job_id));
            }
        }
        Some(())
    };
    let has_checked = async || world.ask(world.any_box(), PROGRESS_LIMIT, check).await.flatten().is_some();
    if !until(PROGRESS_LIMIT, has_checked).await {
        world.history.broke(Promise::Durable, "a schedule's results cannot be read".into());
    }
}
