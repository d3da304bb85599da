//! Whether the boxes have delivered all their readings.

use anyhow::Result;
use xorcast_node::api::{Feed, Table};

use super::about;
use crate::client::Client;

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let advice = "`xorcast table feeds` shows it. Send those files again, or run `xorcast table declare-lost`";
    let mut findings = Vec::new();
    for Table { name, .. } in client.get::<Vec<_>>("/v1/tables", &()).await? {
        let feeds: Vec<Feed> = client.get("/v1/feeds", &[("table", &name)]).await?;
        let with_gaps = feeds.iter().filter(|feed| feed.gaps.iter().any(|gap| !gap.is_initial));
        findings.extend(about(with_gaps.map(|feed| &feed.node), format_args!("a gap in table {name}. {advice}")));
    }
    Ok(findings)
}
