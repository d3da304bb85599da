//! Following a schedule by its feed of changes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_node::ErrorKind;
use xorcast_node::api::{ChangeKind, ChangesQuery};

use crate::site::*;

fn after(cursor: Option<&str>, wait_ms: u64) -> ChangesQuery {
    ChangesQuery { schedule: "s".into(), cursor: cursor.map(Into::into), wait_ms }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_outlives_its_leader_and_an_older_windows_revision_wakes_the_request() {
    let site = Site::small().await;
    site.deliver(0..5, -2).await;
    site.deliver(0..5, -1).await;
    site.schedule(-2).await;
    sleep(Duration::from_secs(5)).await;
    let first = site.nodes[1].changes(&after(None, 0)).await.unwrap();
    assert!(first.changes.iter().map(|it| (it.kind, it.provisional)).eq([(ChangeKind::Committed, false); 2]));

    let leader = site.nodes[0].catalog.leader().borrow().unwrap();
    let other = (usize::from(leader.0) + 1) % 5;
    let (node, query) = (&site.nodes[other], after(Some(&first.cursor), 60_000));
    let late = async {
        sleep(Duration::from_secs(1)).await;
        site.network.cut(leader);
        sleep(Duration::from_secs(20)).await;
        site.ingest(other, -2, "late").await;
        Instant::now()
    };
    let (outdated, acknowledged) = tokio::join!(node.changes(&query), late);
    assert!(acknowledged.elapsed() < Duration::from_millis(100));
    assert_eq!(outdated.unwrap().changes[0].kind, ChangeKind::Outdated);
    sleep(Duration::from_secs(10)).await;
    let page = node.changes(&query).await.unwrap();
    let told = Vec::from_iter(page.changes.iter().map(|it| (it.kind, it.job_id.clone(), it.provisional)));
    let id = format!("s@{}", window(-2));
    assert_eq!(told, [(ChangeKind::Outdated, id.clone(), false), (ChangeKind::Committed, id + ".2", true)]);
    let empty = node.changes(&after(Some(&page.cursor), 2_000)).await.unwrap();
    assert_eq!((empty.changes.len(), empty.cursor), (0, page.cursor));
}

#[tokio::test(start_paused = true)]
async fn a_cursor_that_cannot_be_honoured_is_refused() {
    let site = Site::small().await;
    assert_eq!(site.nodes[0].changes(&after(None, 0)).await.unwrap_err().kind, ErrorKind::NotFound);
    site.schedule(0).await;
    for cursor in ["x", "0-1", "1-0", "18446744073709551615-0"] {
        assert_eq!(site.nodes[0].changes(&after(Some(cursor), 9_000)).await.unwrap_err().kind, ErrorKind::Invalid);
    }
}
