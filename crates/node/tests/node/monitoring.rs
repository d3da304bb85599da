//! What the alerts go by.

use xorcast_node::api::JobState;
use xorcast_toy::OVERFLOW_KEY;

use crate::ingest;
use crate::site::{Site, window};

#[tokio::test(start_paused = true)]
async fn a_missed_slot_shows_for_the_whole_of_the_next() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(1..5, 0).await;
    let fatal = [(OVERFLOW_KEY, 1)];
    ingest(&site.nodes[0], window(0), "a", &fatal).await.unwrap();
    site.vouch(0, 0, &fatal).await;
    site.deliver(0..5, 1).await;
    site.until_after_close(1_000_000).await;
    assert_eq!(site.job(1, "", 1).await.state, JobState::Committed);
    assert_slot_is_missed(&site).await;
}

#[tokio::test(start_paused = true)]
async fn a_missed_slot_shows_though_its_window_has_been_caught_up() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.until_after_close(1_000_000).await;
    for index in [0, 1] {
        site.deliver(0..5, index).await;
        assert_eq!(site.job(index, "", 30).await.state, JobState::Committed);
    }
    assert_slot_is_missed(&site).await;
}

async fn assert_slot_is_missed(site: &Site) {
    let pages = futures::future::try_join_all(site.nodes.iter().map(|node| node.metrics())).await.unwrap().concat();
    let overdue = pages.lines().find_map(|line| line.strip_prefix("xorcast_slot_overdue_seconds{schedule=\"s\"} "));
    assert!(overdue.unwrap().parse::<f64>().unwrap() > 900.0);
}

#[tokio::test(start_paused = true)]
async fn no_two_parts_of_a_box_take_the_same_service() {
    assert_eq!(Site::small().await.nodes[0].link.services_served_twice(), []);
}

#[tokio::test(start_paused = true)]
async fn all_who_ask_for_the_warnings_share_one_list() {
    let site = Site::small().await;
    site.schedule(0).await;
    let lists = futures::future::try_join_all((0..100).map(|_| site.nodes[4].warnings())).await.unwrap();
    assert!(!lists[0].node.is_empty() && lists.iter().all(|it| std::sync::Arc::ptr_eq(it, &lists[0])));
}
