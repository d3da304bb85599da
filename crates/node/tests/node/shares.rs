//! What is not known to be whole is never given a missing share of 0.

use std::time::Duration;

use xorcast_model::NodeId;
use xorcast_node::api::{DeclareLost, ResultQuery, SetSchedule, StartFeeding, Submit, Withdraw};

use crate::ingest;
use crate::site::*;

async fn give_up(site: &Site, index: i64) {
    let request = DeclareLost {
        table: "t".into(),
        node: Some("n004".into()),
        source: None,
        window: Some(window(index).to_string()),
        file: None,
    };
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

#[tokio::test(start_paused = true)]
async fn a_key_that_has_fallen_since_the_sql_changed_has_no_share_of_zero() {
    let site = Site::small().await;
    site.deliver(0..5, -2).await;
    site.schedule(-2).await;
    site.job(-2, "", 30).await;
    site.set("s", "group t", -2, None).await;
    site.deliver(0..4, 0).await;
    site.send_receipt(NodeId(4), 0, Vec::new()).await;
    assert!(!site.job(0, "", 30).await.provisional);
    assert!(site.shares().await.contains(&("4".into(), None)));
}

#[tokio::test(start_paused = true)]
async fn a_job_by_hand_has_no_share_once_a_box_was_given_up_or_a_file_withdrawn() {
    let site = Site::small().await;
    site.deliver(0..4, -2).await;
    give_up(&site, -2).await;
    site.deliver(0..5, -1).await;
    let share = async |index: i64| {
        let (job_id, windows) = (index.to_string(), vec![window(index).to_string()]);
        let request = Submit { job_id, sql: "sort t".into(), windows, ..Submit::default() };
        site.nodes[0].submit("test", request).await.unwrap();
        site.nodes[0].missing(&site.ended(&index.to_string(), 30).await.job_id).await.unwrap().missing_share
    };
    assert_eq!([share(-2).await, share(-1).await], [None, Some(0.0)]);
    let request = Withdraw {
        last_copy: false,
        source: None,
        table: "t".into(),
        node: Some("n001".into()),
        window: window(-1).to_string(),
        file: "a".into(),
    };
    site.nodes[0].withdraw("test", request).await.unwrap();
    assert_eq!(share(-1).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_box_is_not_judged_by_results_from_before_it_was_a_source() {
    let site = Site::small().await;
    site.deliver(0..5, -2).await;
    site.schedule(-2).await;
    site.job(-2, "", 30).await;
    let request = StartFeeding { table: "t".into(), node: Some("n004".into()), source: Some("north".into()) };
    site.nodes[0].start_feeding("test", request).await.unwrap();
    site.deliver(0..5, -1).await;
    site.until_after_close(-1_000).await;
    let missing = site.nodes[0].result("s", Some(window(-1)), true).await.unwrap().missing;
    assert!(missing.missing_share.is_none() && missing.keys.iter().all(|it| it.missing_share.is_none()), "{missing:?}");
}

#[tokio::test(start_paused = true)]
async fn a_final_result_shows_a_meter_that_its_collector_lost() {
    let site = Site::small().await;
    site.deliver(0..5, -2).await;
    site.deliver(0..4, -1).await;
    ingest(&site.nodes[4], window(-1), "a", &[(100, 1); 10]).await.unwrap();
    site.vouch(4, -1, &[(100, 1); 10]).await;
    site.schedule(-2).await;
    site.job(-2, "", 10).await;
    let result = site.nodes[1].result("s", None, false).await.unwrap();
    assert_eq!((result.job.provisional, result.missing.missing_share), (false, Some(0.1)));
    let short = site.shares().await.into_iter().filter(|(_, share)| *share != Some(0.0));
    assert_eq!(Vec::from_iter(short), [("4".into(), Some(1.0))]);
}
