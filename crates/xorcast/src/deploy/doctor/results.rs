//! What is wrong with a schedule's results, though no source is behind.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use xorcast_node::api::{Feed, Job};

use crate::client::Client;

/// `results` has the last of each window, newest first.
pub async fn findings(client: &Client, name: &str, tables: &[String], results: &[&Job]) -> Result<Vec<String>> {
    let mut debts = BTreeSet::new();
    for table in tables {
        if results.iter().flat_map(|job| &job.missing_sources).any(|missing| missing.table == *table) {
            let feeds: Vec<Feed> = client.get("/v1/feeds", &[("table", table)]).await?;
            debts.extend(debts_of_newcomers(&feeds).into_iter().map(|(window, source)| (table, window, source)));
        }
    }
    let newest = results.first();
    let conflicts = newest.filter(|job| job.conflicting_rows > 0).map(|Job { job_id, conflicting_rows, .. }| {
        format!(
            "job {job_id:?} met {conflicting_rows} conflicting rows, which differ under one key and version. Give corrections \
             a higher version, or withdraw the wrong file"
        )
    });
    let sourceless = newest.and_then(|job| job.tables_without_sources.first()).map(|table| {
        format!("no result is final, since table {table} has no source. Have its collectors send receipts")
    });
    let newcomer = results.iter().find_map(|job| {
        let missing =
            job.missing_sources.iter().find(|it| debts.contains(&(&it.table, it.window.clone(), it.label())))?;
        Some(format!(
            "job {:?} is provisional, since {} began after window {}. Excuse it with `xorcast table declare-lost`",
            job.job_id,
            missing.label(),
            missing.window
        ))
    });
    let expired = results.iter().find_map(|job| {
        Some(format!(
            "job {:?} is provisional, since input of window {} has expired or was lost. Deliver all of it again, and run \
             `xorcast table dismiss`",
            job.job_id,
            job.expired_windows.first()?
        ))
    });
    Ok([conflicts, sourceless, newcomer, expired].into_iter().flatten().map(|it| format!("{name}: {it}")).collect())
}

/// Each window that a source owes from before its first receipt, if another had begun by then.
fn debts_of_newcomers(feeds: &[Feed]) -> Vec<(String, String)> {
    let mut debtors = BTreeMap::<_, Vec<_>>::new();
    for feed in feeds {
        feed.gaps.iter().filter(|gap| gap.is_initial).for_each(|gap| debtors.entry(&gap.from).or_default().push(feed));
    }
    let vouching = feeds.iter().filter(|feed| feed.marked_through.is_some()).count();
    debtors.retain(|_, debtors| debtors.len() < vouching);
    debtors.into_iter().flat_map(|(window, own)| own.into_iter().map(|feed| (window.clone(), feed.label()))).collect()
}
