//! Takes a box out of the grid. What it stores outlives any s boxes, so it can simply go, provided that none of that
//! margin is used up.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use xorcast_model::Grid;
use xorcast_node::Policy;
use xorcast_node::api::{Feed, HandOver, Status, Table};
use xorcast_node::monitor::Redundancy;

use super::Authority;
use super::authority::BOXES_AT_ONCE_MAX;
use crate::client::Client;
use crate::cluster::State;
use crate::config::Config;
use crate::exit::{bad_input, print};

const REPAIR_POLL: Duration = Duration::from_secs(3);
/// Twice the time that a box takes to fetch a roster that it has missed, and a survey.
const LEADER_WAIT_MAX: Duration = Duration::from_secs(90);

/// For a box that has left already, it only finishes that. Otherwise it gives the box's number.
pub async fn take_out(mut authority: Authority, dir: &Path, name: &str) -> Result<Option<u16>> {
    authority.check_is_current().await?;
    if authority.contents.has_left(name) {
        return print(format_args!("{name} has left the grid already.")).map(|()| None);
    }
    let grid = authority.contents.config.network.grid();
    let keeper = grid.nodes().find(|&it| grid.name(it) == name).map(|it| it.0);
    let address = authority.contents.remove_box(name)?.address.context("a real box has an address")?;
    let config = &authority.contents.config;
    config.validate()?;
    if config.policy.faults_max == 0 {
        return Err(bad_input("with s = 0, a box may hold the only copy of a file"));
    }
    let client = Client::open(dir)?;
    for Table { name: table, .. } in client.get::<Vec<_>>("/v1/tables", &()).await? {
        let feeds: Vec<Feed> = client.get("/v1/feeds", &[("table", &table)]).await?;
        ensure!(
            feeds.iter().all(|feed| feed.node != name || feed.is_holder),
            "{name} feeds {table}: let its spool run empty, remove that folder, and run `table stop-feeding`. \
             For a stream, have its sender write to another box"
        );
    }
    let Ok(found) = timeout(LEADER_WAIT_MAX, survey(|| ask_leader(dir, keeper))).await else {
        bail!("the leader does not go by the newest roster, so nothing was changed: try `xorcast doctor`");
    };
    let Redundancy { exposed, voters_away, .. } = found?;
    ensure!(
        exposed == 0,
        "{exposed} objects are short of copies, and {name} may keep some: bring back the boxes that are down, or wait for repair"
    );
    ensure!(voters_away == 0, "{voters_away} voters are away: bring them back, or wait until they are replaced");
    check_running_s(&client, dir, config).await?;
    client.post::<()>("/v1/hand-over", &HandOver { node: name.to_owned() }).await?;
    // Its disk may outlive it.
    authority.add_link_key();
    authority.issuer = authority.issuer.successor(*address.ip())?;
    authority.publish(format!("drained {name}")).await?;
    print(format_args!("Give every client the new api.crt and cluster.json. Until then it also trusts {name}'s key."))?;
    Ok(keeper)
}

/// A box keeps the s that it started with.
async fn check_running_s(client: &Client, dir: &Path, left: &Config) -> Result<()> {
    let nodes = State::load(dir)?.nodes;
    let statuses = stream::iter(&nodes).map(|node| client.get_from::<Status>(node, "/v1/status"));
    let statuses: Vec<_> = statuses.buffer_unordered(BOXES_AT_ONCE_MAX).collect().await;
    let faults_max = statuses.iter().flatten().map(|status| status.faults_max).fold(left.policy.faults_max, u8::max);
    Policy { faults_max, ..left.policy }.validate(&left.network.grid()).map_err(|error| {
        bad_input(format!("{error}. Boxes go by that s until they restart, so restart them first, one at a time"))
    })
}

/// Also gives the boxes that the folder has now.
async fn ask_leader(dir: &Path, keeper: Option<u16>) -> Result<(Redundancy, Grid)> {
    let found = Client::open(dir)?.get("/v1/redundancy", &[("keeper", keeper)]).await?;
    Ok((found, Authority::load(dir)?.contents.config.network.grid()))
}

/// By a leader that has the folder's boxes. One that has missed a roster would count the copies on a box that has left.
async fn survey(ask: impl AsyncFn() -> Result<(Redundancy, Grid)>) -> Result<Redundancy> {
    let mut has_said_so = false;
    loop {
        let (found, grid) = ask().await?;
        if found.is_about(&grid) {
            return Ok(found);
        }
        if !std::mem::replace(&mut has_said_so, true) {
            eprintln!("waiting for the leader to get the newest roster");
        }
        sleep(REPAIR_POLL).await;
    }
}

/// Of what this box kept, or else of everything.
pub async fn wait_for_repair(dir: &Path, keeper: Option<u16>) -> Result<()> {
    until_repaired(|| ask_leader(dir, keeper)).await
}

async fn until_repaired(ask: impl AsyncFn() -> Result<(Redundancy, Grid)>) -> Result<()> {
    let mut shown = 0;
    loop {
        match survey(&ask).await? {
            Redundancy { exposed: 0, voters_away: 0, .. } => {
                return print(format_args!("All objects that it kept have their copies."));
            }
            Redundancy { lost: lost @ 1.., exposed, .. } if lost == exposed => {
                bail!("repair has ended, but {lost} objects are lost: `xorcast doctor` names them");
            }
            Redundancy { exposed: exposed @ 1.., .. } if std::mem::replace(&mut shown, exposed) != exposed => {
                eprintln!("{exposed} objects await repair, which goes on if you interrupt this");
            }
            _ => {}
        }
        sleep(REPAIR_POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_drain_outwaits_a_leader_that_still_counts_the_box_and_then_the_repair() {
        let found = |boxes, exposed| Redundancy { box_numbers: (0..boxes).collect(), exposed, ..Redundancy::default() };
        let answers = RefCell::new([found(5, 0), found(5, 0), found(4, 2), found(4, 0)].into_iter());
        until_repaired(async || Ok((answers.borrow_mut().next().unwrap(), Grid::uniform(1, 4)))).await.unwrap();
        assert_eq!(answers.borrow().len(), 0);
    }
}
