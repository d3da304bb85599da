//! Whether every source has delivered, and vouched for, the windows that have closed.

use std::collections::BTreeMap;

use anyhow::Result;
use xorcast_node::api::{Feed, Gap, Table};

use super::about;
use crate::client::Client;

const ADVICE: &str = " Have the collector send what is missing, or give it up with `xorcast table declare-lost`. \
    A file that was refused needs `xorcast table dismiss`, and a wrong one `xorcast table withdraw`";

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let mut findings = Vec::new();
    for Table { name, .. } in client.get::<Vec<_>>("/v1/tables", &()).await? {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for feed in client.get::<Vec<Feed>>("/v1/feeds", &[("table", &name)]).await? {
            troubles(&name, &feed).into_iter().for_each(|it| sources.entry(it).or_default().push(feed.label()));
        }
        findings.extend(sources.into_iter().filter_map(|(trouble, sources)| about(&sources, trouble)));
    }
    Ok(findings)
}

/// The newest gap of each kind, so that a silent collector hides no question for the operator.
fn troubles(table: &str, feed: &Feed) -> Vec<String> {
    if feed.is_undecided {
        return vec![format!(
            "has sent no receipt for table {table} and was not announced, so its files are left alone and results are \
             provisional. If a collector writes there, run `xorcast table start-feeding` with this --source. If it is an \
             archive, move it out of the spool, or run `xorcast table stop-feeding` likewise"
        )];
    }
    let newest =
        |has_doubts| feed.gaps.iter().rfind(|gap| !gap.is_initial && gap.files_in_doubt.is_empty() != has_doubts);
    let describe = |Gap { from, reason, files_in_doubt, withdrawn_load, .. }: &Gap| {
        let advice = if files_in_doubt.is_empty() && withdrawn_load.is_none() { ADVICE } else { "" };
        format!("{reason} for window {from} of table {table}. `xorcast table feeds` lists them all.{advice}")
    };
    [false, true].into_iter().filter_map(newest).map(describe).collect()
}
