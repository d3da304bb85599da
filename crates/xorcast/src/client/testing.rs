//! Fake boxes for the client's tests.

use axum::Router;
use parking_lot::Mutex;

use super::Client;

/// Box `i` has the name `n{i}`, and answers by the `i`th of these.
pub async fn client_of(boxes: impl IntoIterator<Item = Router>) -> Client {
    let mut nodes = Vec::new();
    for routes in boxes {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (name, api) = (format!("n{}", nodes.len()), format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let node = serde_json::json!({"name": name, "segment": 0, "api": api, "data_dir": "", "spool_dir": ""});
        nodes.push(serde_json::from_value(node).unwrap());
    }
    Client { http: crate::tls::client().build().unwrap(), token: String::new(), nodes: Mutex::new(nodes) }
}
