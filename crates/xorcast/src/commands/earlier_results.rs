//! After a load of a lookup table, tells which results have read an earlier version, and has them run again if asked.

use anyhow::{Context, Result};
use xorcast_model::Window;
use xorcast_node::backdating::{EarlierResults, EffectiveFrom, Windows};

use crate::client::Client;
use crate::exit::print;

pub async fn follow_load(client: &Client, table: &str, effective_from: Option<Window>) -> Result<()> {
    let all: Vec<EarlierResults> = match effective_from {
        Some(from) => {
            let request = EffectiveFrom { table: table.to_owned(), from: from.to_string() };
            let answer = client.post("/v1/lookup/effective-from", &request).await;
            answer.context("the version is loaded, but no earlier window will run again")?
        }
        // The load has succeeded, and its token may not be allowed to read.
        None => client.get("/v1/lookup/earlier-results", &[("table", table)]).await.unwrap_or_default(),
    };
    let keeps = "keeps an earlier version for";
    for EarlierResults { schedule, kept, due, stuck } in &all {
        for (windows, what) in
            [(kept, keeps), (due, "will run again for"), (stuck, "is outdated, and cannot run again, for")]
        {
            match windows {
                Some(Windows { first, count: 1, .. }) => {
                    print(format_args!("schedule {schedule} {what} window {first}"))?
                }
                Some(Windows { first, last, count }) => {
                    print(format_args!("schedule {schedule} {what} {count} windows, from {first} to {last}"))?
                }
                None => {}
            }
        }
    }
    if effective_from.is_none() && all.iter().any(|it| it.kept.is_some()) {
        print("If the change came before the end of those, repeat this command with --effective-from TIME")?;
    }
    Ok(())
}
