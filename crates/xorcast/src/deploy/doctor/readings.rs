//! Whether every source has delivered, and vouched for, the windows that have closed.

use std::collections::BTreeMap;

use anyhow::Result;
use xorcast_node::api::{Feed, Table};

use super::about;
use crate::client::Client;

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let advice = "`xorcast table feeds` lists them all. Have the collector send what is missing, or give it up with \
        `xorcast table declare-lost`. A file that was refused needs `xorcast table dismiss`";
    let mut findings = Vec::new();
    for Table { name, .. } in client.get::<Vec<_>>("/v1/tables", &()).await? {
        let mut by_gap = BTreeMap::<_, Vec<_>>::new();
        for feed in client.get::<Vec<Feed>>("/v1/feeds", &[("table", &name)]).await? {
            if let Some(gap) = feed.gaps.iter().rfind(|gap| !gap.is_initial) {
                by_gap.entry((gap.from.clone(), gap.reason.clone())).or_default().push(feed.label());
            }
        }
        findings.extend(by_gap.into_iter().filter_map(|((window, reason), sources)| {
            about(&sources, format_args!("{reason} for window {window} of table {name}. {advice}"))
        }));
    }
    Ok(findings)
}
