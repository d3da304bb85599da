//! A large grid loses its leader, and a box of every other segment, just as a window closes. One successor must see that
//! window through.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use xorcast_catalog::Role;
use xorcast_model::NodeId;

use super::oracle::Oracle;
use super::overload::{result, watch_log};
use super::{DEADLINE_MS, WINDOW_S, begin, collect, until};
use crate::Promise;
use crate::world::World;

pub async fn run(world: &World<'_>) {
    let (windows, verb) = begin(world).await;
    let (oracle, grid, window) = (Oracle::new(world, verb), &world.scenario.grid, windows[0]);
    let leader = world.with_role(Role::Leader).pop().expect("it has set the schedule");
    let others = grid.segments().into_iter().filter(|&it| Some(it) != grid.segment_of(leader));
    let struck = BTreeSet::from_iter(others.filter_map(|it| grid.nodes_on(it).last()).chain([leader]));
    let sound = Vec::<NodeId>::from_iter(grid.nodes().filter(|it| !struck.contains(it)));
    let (terms, broke) = (RefCell::new(BTreeSet::new()), |what| world.history.broke(Promise::Progress, what));
    let judge = async {
        until(world, window.close_unix_ms(WINDOW_S)).await;
        struck.iter().for_each(|&node| world.crash(node));
        let wait = Duration::from_millis(DEADLINE_MS as u64);
        let Ok(job) = timeout(wait, result(world, sound[0], window, false)).await else {
            return broke(format!("{window} has no final result by its deadline"));
        };
        let lacking = oracle.readable_files_lacking(&job, window, sound[0], |_| false).await;
        until(world, window.close_unix_ms(WINDOW_S) + DEADLINE_MS).await;
        if !lacking.is_empty() || terms.borrow().len() != 2 {
            broke(format!("there were {} leaders, and the result lacks {lacking:?}", terms.borrow().len()));
        }
    };
    let beside = async {
        let (collectors, queries) =
            (join_all(sound.iter().map(|&node| collect(world, &oracle, node, window))), Cell::new(0));
        tokio::join!(biased; collectors, watch_log(world, &terms, &queries));
    };
    tokio::select! { biased; () = judge => {}, () = beside => {} }
}
