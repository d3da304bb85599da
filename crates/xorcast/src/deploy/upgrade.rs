//! `xorcast cluster upgrade`.

use anyhow::Result;
use clap::Args;
use xorcast_node::api::{Finalize, Release, Upgrade};

use crate::commands::ClusterArg;
use crate::exit::{print, print_lines};

#[derive(Args)]
pub struct UpgradeArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Let the new release use what is new in it. No box can go back afterwards
    #[arg(long)]
    finalize: bool,
    /// Although up to s boxes do not answer. They cannot come back without the new release
    #[arg(long, requires = "finalize")]
    leave_behind: bool,
    #[arg(long)]
    json: bool,
}

pub async fn execute(UpgradeArgs { cluster, finalize, leave_behind, json }: UpgradeArgs) -> Result<()> {
    let client = cluster.client()?;
    let found: Upgrade = match finalize {
        true => client.post("/v1/upgrade/finalize", &Finalize { leave_behind }).await?,
        false => client.get("/v1/upgrade", &()).await?,
    };
    if json {
        return print_lines(serde_json::to_string_pretty(&found)?);
    }
    let Upgrade { cluster_version, leader, releases, silent } = &found;
    print(format_args!("The cluster version is {cluster_version}. {} leads.", leader.as_deref().unwrap_or("No box")))?;
    for Release { name, first_cluster_version: first, last_cluster_version: last, engine, time_zone_rules, boxes } in
        releases
    {
        let rules = String::from_iter(time_zone_rules.iter().map(|it| format!(", time-zone rules {it}")));
        print(format_args!(
            "{name} (cluster versions {first} to {last}, engine {engine}{rules}): {}",
            boxes.join(" ")
        ))?;
    }
    if !silent.is_empty() {
        print(format_args!("no answer: {}", silent.join(" ")))?;
    }
    print(match &releases[..] {
        [only] if only.last_cluster_version <= *cluster_version => "There is nothing to finalize.",
        [_] => "You can still go back. `xorcast cluster upgrade --finalize` ends that.",
        _ => "An upgrade is under way. You can go on, or go back.",
    })
}
