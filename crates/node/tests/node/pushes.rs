//! What a box refuses to take in.

use xorcast_model::Grid;
use xorcast_net::sim::Network;
use xorcast_node::{Delivery, ErrorKind};

use crate::{parts, start_all};

#[tokio::test(start_paused = true)]
async fn a_request_without_files_does_not_empty_a_lookup_table() {
    let network = Network::new(Grid::uniform(1, 3), 0);
    let nodes = start_all(&network, |id| parts(&network, id, 1)).await;
    nodes[0].create_table("test", "meters lookup".into()).await.unwrap();
    let outcome = nodes[0].ingest("test", "meters", None, Vec::<Delivery>::new()).await;
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::Invalid);
}
