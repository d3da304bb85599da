//! What a source's or an operator's word is taken for.

use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::input::{Command, Intake, Source, Whom};
use xorcast_model::NodeId;
use xorcast_node::api::{SendReceipt, StartFeeding};

use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_window_in_which_every_source_had_nothing_has_a_final_empty_result() {
    let site = Site::small().await;
    site.schedule(-1).await;
    for node in 0..5 {
        sleep(Duration::from_secs(1)).await;
        assert!(site.nodes[0].jobs(None, 1).await.unwrap().is_empty());
        site.send_receipt(NodeId(node), -1, Vec::new()).await;
    }
    site.assert_output(&site.job(-1, "", 1).await, []).await;
    assert!(site.nodes[1].result("s", Some(window(-1)), false).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_reaches_the_log_when_its_box_has_left_the_grid() {
    let (site, gone) = (Site::small().await, NodeId(9));
    site.vouch(9, -1, &[]).await;
    let intake = Intake::StopFeeding { whom: Whom::Box(gone), by: Default::default() };
    site.propose(Command::Intake { table: "t".into(), intake }).await;
    let (table, node, window) = ("t".into(), Some(gone.to_string()), window(-1).to_string());
    let request = xorcast_node::api::Withdraw { table, node, window, file: "b".into(), ..Default::default() };
    let refusal = site.nodes[0].withdraw("test", request).await.unwrap_err();
    assert!(refusal.message.contains("has no file"), "the log was not asked: {refusal}");
}

#[tokio::test(start_paused = true)]
async fn nobody_vouches_for_a_window_that_is_still_to_come() {
    let site = Site::small().await;
    let (table, text) = (|| "t".to_owned(), "none".into());
    let receipt = SendReceipt { table: table(), window: window(2).to_string(), text, ..Default::default() };
    assert!(site.nodes[0].push_receipt(receipt).await.unwrap_err().message.contains("has not begun"));
    let (node, window) = (Some(NodeId(1).to_string()), Some(window(0).to_string()));
    let lost = xorcast_node::api::DeclareLost { table: table(), node, source: None, window, file: None };
    assert!(site.nodes[0].declare_lost("test", lost).await.unwrap_err().message.contains("has not closed"));
}

#[tokio::test(start_paused = true)]
async fn a_pushed_receipt_that_a_fast_clock_wrote_before_the_close_is_refused_even_after_it() {
    let site = Site::small().await;
    site.until_after_close(10_000).await;
    // Each receipt's window, its date after that window's close, and how fast its sender's clock is.
    let cases = [(0, 1, 60, true), (0, 65, 60, false), (0, 1, 0, false), (1, 0, 895, true), (1, -890, 0, false)];
    for (number, written_s, lead_s, is_refused) in cases {
        let written_unix_ms = Some((window(number + 1).start_unix_s + written_s) * 1000);
        let sent_unix_ms = Some((window(1).start_unix_s + 10 + lead_s) * 1000);
        let (table, window, text) = ("t".into(), window(number).to_string(), "none".into());
        let answer = site.nodes[0]
            .push_receipt(SendReceipt { table, source: None, window, text, written_unix_ms, sent_unix_ms })
            .await;
        assert_eq!(answer.err().map(|it| it.message.contains("s fast")), is_refused.then_some(true), "{written_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pushed_receipt_without_a_date_vouches_only_for_a_window_that_has_closed() {
    let site = Site::small().await;
    let (table, window, text) = ("t".into(), window(0).to_string(), "none".into());
    let receipt = SendReceipt { table, window, text, ..Default::default() };
    site.until_after_close(-3_000).await;
    assert!(site.nodes[0].push_receipt(receipt.clone()).await.unwrap_err().message.contains("is open for another"));
    site.until_after_close(-1_000).await;
    site.nodes[0].push_receipt(receipt).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_source_of_a_box_that_has_left_can_be_announced() {
    let site = Site::small().await;
    let source = Source::new(NodeId(99), "north");
    let intake = Intake::StartFeeding { source, by: Default::default() };
    site.propose(Command::Intake { table: "t".into(), intake }).await;
    let request = StartFeeding { table: "t".into(), node: Some("n099".into()), source: Some("north".into()) };
    site.nodes[0].start_feeding("operator", request).await.unwrap();
}
