//! The leader is cut off while it waits for a last file, for less time than it takes to step down. All boxes are sound
//! throughout, so no job may leave their files out.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use xorcast_catalog::Role;

use super::oracle::Oracle;
use super::overload::result;
use super::{WINDOW_S, begin, collect, insist, until};
use crate::Promise;
use crate::world::World;

const CUT_LASTS: Duration = Duration::from_millis(1_700);

pub async fn run(world: &World<'_>) {
    let (windows, verb) = begin(world).await;
    let (oracle, grid, window) = (Oracle::new(world, verb), &world.scenario.grid, windows[0]);
    let leader = world.with_role(Role::Leader).pop().expect("it has set the schedule");
    let awaited = grid.nodes().find(|&it| grid.segment_of(it) != grid.segment_of(leader)).expect("there are segments");
    let close_unix_ms = window.close_unix_ms(WINDOW_S);
    // With every uplink cut, no other leader is elected.
    let set_loss = |loss| grid.segments().into_iter().for_each(|it| world.network.set_uplink_loss(it, loss));
    let judge = async {
        until(world, close_unix_ms + 300).await;
        set_loss(1.0);
        sleep(CUT_LASTS).await;
        set_loss(0.0);
        collect(world, &oracle, awaited, window).await;
        result(world, leader, window, false).await;
        for job in insist(world, leader, async |node| node.jobs(None, 100).await).await {
            if !(job.left_out_segments.is_empty() && job.left_out_files.is_empty()) {
                world.history.broke(Promise::RightBytes, format!("{} leaves out sound files", job.job_id));
            }
        }
    };
    let collectors = async {
        let deliver = async |node| {
            tokio::select! { biased;
                () = collect(world, &oracle, node, window) => {}
                () = until(world, close_unix_ms - 1_000), if node == awaited => {}
            }
        };
        join_all(grid.nodes().map(deliver)).await;
        std::future::pending().await
    };
    tokio::select! { biased; () = judge => {}, () = collectors => {} }
}
