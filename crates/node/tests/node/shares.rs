//! What is not known to be whole is never given a missing share of 0.

use std::time::Duration;

use xorcast_node::api::{DeclareLost, ResultQuery, SetSchedule};

use crate::ingest;
use crate::site::*;

async fn give_up(site: &Site, index: i64) {
    let request =
        DeclareLost { table: "t".into(), node: "n004".into(), source: None, window: Some(window(index).to_string()) };
    site.nodes[0].declare_lost("test", request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_schedule_that_is_set_again_keeps_what_is_left_out() {
    let site = Site::small().await;
    site.schedule(0).await;
    let set = |request| site.nodes[0].set_schedule("test", request);
    let plain = SetSchedule { name: "s".into(), sql: "sort t".into(), ..SetSchedule::default() };
    let before = set(SetSchedule { grace_s: Some(7.1), lookback_s: Some(900), ..plain.clone() }).await.unwrap();
    let after = set(SetSchedule { priority: Some(10), ..plain }).await.unwrap();
    assert!(after.key_column.is_some() && after.count_column.is_some());
    assert_eq!((after.grace_s, after.lookback_s, after.priority), (7.1, before.lookback_s, 10));
}

#[tokio::test(start_paused = true)]
async fn a_window_that_was_given_up_has_unknown_shares_if_none_was_whole() {
    let site = Site::small().await;
    site.deliver(0..4, -1).await;
    give_up(&site, -1).await;
    site.schedule(-1).await;
    assert!(!site.job(-1, "", 30).await.provisional);
    assert!(site.shares().await.iter().all(|(_, share)| share.is_none()));
}

#[tokio::test(start_paused = true)]
async fn windows_that_were_given_up_do_not_become_the_usual() {
    let site = Site::small().await;
    site.deliver(0..5, -7).await;
    for index in -6..0 {
        site.deliver(0..4, index).await;
    }
    for index in -6..-1 {
        give_up(&site, index).await;
    }
    site.schedule(-7).await;
    site.job(-7, "", 60).await;
    assert!(site.shares().await.contains(&("4".into(), Some(1.0))));
}

#[tokio::test(start_paused = true)]
async fn a_box_that_never_vouches_has_no_share_of_zero() {
    let site = Site::small().await;
    for index in -2..0 {
        site.deliver(0..4, index).await;
        ingest(&site.nodes[4], window(index), "a", &[(100, 1)]).await.unwrap();
    }
    site.schedule(-2).await;
    site.job(-2, "", 60).await;
    assert!(site.shares().await.iter().all(|(_, share)| share.is_none()));
}

#[tokio::test(start_paused = true)]
async fn shares_that_were_asked_for_are_waited_for() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    site.job(-1, "", 30).await;
    site.cpus[1].set_simulated_cost(Duration::from_secs(4));
    let query = ResultQuery { schedule: "s".into(), shares: Some(true), ..ResultQuery::default() };
    assert_eq!(site.nodes[1].await_result(&query).await.unwrap().missing.keys.len(), 6);
}
