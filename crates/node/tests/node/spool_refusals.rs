//! A spooled file that can be read, and never stored.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_node::api::{DismissRefusals, Withdraw};
use xorcast_spool::RealDisk;
use xorcast_toy::{HUGE_KEY, timed_file};

use crate::site::{Site, window};

/// It has a row in each of these windows, and the last has `last_key`.
async fn deliver(folder: &Path, windows: &[i64], last_key: u32) {
    let mut rows = Vec::from_iter(windows.iter().map(|&index| ((1, 1), Some(window(index).start_unix_s))));
    rows.last_mut().unwrap().0.0 = last_key;
    std::fs::write(folder.join(".draft"), timed_file(&rows)).unwrap();
    std::fs::rename(folder.join(".draft"), folder.join("a")).unwrap();
    for _ in 0..200 {
        sleep(Duration::from_secs(1)).await;
        if !folder.join("a").exists() && !folder.join(".taking/a").exists() {
            return;
        }
    }
    panic!("the file holds up its spool");
}

async fn start(root: &Path) -> Site {
    let site = Site::small().await;
    std::fs::create_dir(root.join("t")).unwrap();
    site.nodes[0].watch_spool_on(Arc::new(RealDisk::open(root).unwrap()), root.into());
    site
}

#[tokio::test(start_paused = true)]
async fn it_is_set_aside_and_not_tried_for_ever() {
    let root = tempfile::tempdir().unwrap();
    let _site = start(root.path()).await;
    deliver(&root.path().join("t"), &[0], HUGE_KEY).await;
    let mut refused = std::fs::read_dir(root.path().join("t/refused")).unwrap();
    assert!(refused.any(|it| std::fs::read_to_string(it.unwrap().path()).unwrap().contains("past the limit")));
}

#[tokio::test(start_paused = true)]
async fn a_history_whose_newest_rows_were_listed_counts_once_when_it_is_mended() {
    let root = tempfile::tempdir().unwrap();
    let (site, windows) = (start(root.path()).await, Vec::from_iter((-270..-10).chain([-2000])));
    let newest = async || {
        let totals = site.nodes[0].catalog.windows(
            "t".into(),
            Some(window(-10)),
            1,
            tokio::time::Instant::now() + Duration::from_secs(30),
        );
        totals.await.map(|it| (it[0].totals.rows, it[0].refused_files)).unwrap()
    };
    deliver(&root.path().join("t"), &windows, HUGE_KEY).await;
    assert_eq!(newest().await, (1, 1));
    deliver(&root.path().join("t"), &windows, 1).await;
    let request = DismissRefusals { table: "t".into(), window: window(-11).to_string(), ..Default::default() };
    assert!(site.nodes[0].dismiss_refusals("test", request.clone()).await.unwrap_err().message.contains("is flawed"));
    let gaps = site.nodes[0].feeds("t").await.unwrap().into_iter().flat_map(|feed| feed.gaps);
    let file = gaps.flat_map(|gap| gap.files_in_doubt).next().unwrap().sha256;
    let request = Withdraw {
        table: request.table,
        node: Some("n000".into()),
        window: request.window,
        file,
        ..Default::default()
    };
    site.nodes[0].withdraw("test", request).await.unwrap();
    assert_eq!(newest().await, (1, 0));
}
