//! A box that takes in many files at once.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use xorcast_model::{Grid, MemoryBudget, NodeId, Scratch};
use xorcast_net::Service;
use xorcast_net::sim::Network;

use crate::site::window;
use crate::{ingest, parts, start_all};

const KEEP_CHUNKS: Service = Service(32);

/// How many of one box's objects a keeper has at once, if boxes have so much memory for rows.
async fn objects_at_a_keeper(memory_bytes: usize) -> usize {
    let network = Network::new(Grid::uniform(1, 5), 0);
    let small_box = |id| {
        let mut parts = parts(&network, id, 2);
        parts.resources.scratch = Scratch::new(MemoryBudget::new(memory_bytes), std::env::temp_dir());
        parts
    };
    let (nodes, most) = (start_all(&network, small_box).await, Arc::new(Mutex::new((0, 0))));
    network.intercept(NodeId(1), |service, handler| {
        let most = most.clone();
        if service != KEEP_CHUNKS {
            return handler;
        }
        Arc::new(move |from, request| {
            let (most, kept) = (most.clone(), handler(from, request));
            async move {
                most.lock().0 += 1;
                tokio::time::sleep(Duration::from_millis(100)).await;
                let (held, peak) = *most.lock();
                *most.lock() = (held - 1, held.max(peak));
                kept.await
            }
            .boxed()
        })
    });
    let push = async |file: u64| {
        let rows = Vec::from_iter((0..500).map(|key| (key, u64::MAX - file)));
        ingest(&nodes[0], window(-1), &file.to_string(), &rows).await.unwrap()
    };
    join_all((0..4).map(push)).await;
    most.lock().1
}

#[tokio::test(start_paused = true)]
async fn a_box_sends_no_more_at_once_than_its_keepers_have_memory_for() {
    assert_eq!([objects_at_a_keeper(100 << 10).await, objects_at_a_keeper(100 << 20).await], [1, 4]);
}
