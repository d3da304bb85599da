//! A box behind an uplink that loses most frames is asked for live figures. They should have its own segment's files.
//! Once the uplink has healed, it should hear from the log again.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use xorcast_live::Question;

use super::oracle::Oracle;
use super::{SCHEDULE, WINDOW_S, begin, collect, until};
use crate::Promise;
use crate::world::World;

const PATIENCE: Duration = Duration::from_secs(20);

pub async fn run(world: &World<'_>, loss: f64) {
    let (windows, verb) = begin(world).await;
    let (oracle, grid) = (Oracle::new(world, verb), &world.scenario.grid);
    let (&asked, member) = grid.members.last_key_value().expect("a grid has boxes");
    let judge = async {
        // Each box has delivered one of its files by then.
        until(world, windows[0].close_unix_ms(WINDOW_S) - 5_000).await;
        world.network.set_uplink_loss(member.segment, loss);
        until(world, windows[0].close_unix_ms(WINDOW_S) + 20_000).await;
        let question = Question { schedule: SCHEDULE.into(), window: Some(windows[0]) };
        let answer =
            world.ask(asked, PATIENCE, async |node| node.live.figures(question.clone(), None, PATIENCE).await).await;
        if !answer.and_then(Result::ok).is_some_and(|it| it.label.segments.contains(&member.segment)) {
            world.history.broke(Promise::Progress, format!("{asked} has no live figures of its own segment"));
        }
        // A segment stays set apart for a while yet, and must hear of new alerts and warnings meanwhile.
        let healed_unix_ms = world.unix_ms();
        world.network.set_uplink_loss(member.segment, 0.0);
        sleep(PATIENCE).await;
        let heard_unix_ms = world.ask(asked, PATIENCE, async |node| node.live.log_heard_unix_ms()).await.flatten();
        if heard_unix_ms < Some(healed_unix_ms) {
            world.history.broke(Promise::Progress, format!("{asked} has not been briefed since its uplink healed"));
        }
    };
    let collectors = async {
        join_all(grid.nodes().map(|node| collect(world, &oracle, node, windows[0]))).await;
        std::future::pending().await
    };
    tokio::select! { biased; () = judge => {}, () = collectors => {} }
}
