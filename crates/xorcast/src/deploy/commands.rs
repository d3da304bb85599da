//! The commands that change a grid of real boxes while it runs.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Subcommand, ValueEnum};
use xorcast_model::NodeId;
use xorcast_net::{BoxConfig, NetworkConfig};
use xorcast_node::Policy;
use xorcast_node::api::Status;
use xorcast_node::http::{Role, TokenDigest};

use super::roster::Contents;
use super::{Authority, drain, inventory};
use crate::client::Client;
use crate::cluster::{self, founding};
use crate::commands::ClusterArg;
use crate::config::{CONFIG_FILE, Config};
use crate::exit::{bad_input, print};
use crate::tls::Issuer;

#[derive(Subcommand)]
pub enum Command {
    /// Bring changes of D/grid.toml, or new boxes and shares of an inventory, to a grid of real boxes
    Apply {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long, value_name = "FILE")]
        inventory: Option<PathBuf>,
        /// No client still has an api.crt of 0.4.0 or earlier, so a drained box's address may be used again
        #[arg(long)]
        clients_updated: bool,
    },
    /// Take a real box out of the grid, and wait until others have made up for its copies and its vote
    Drain {
        #[command(flatten)]
        cluster: ClusterArg,
        node: String,
    },
    /// Shut real boxes out for good, and replace every key, token and certificate that they knew
    Revoke {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Replace the link's key, every token and the certificate of a grid of real boxes
    Rotate {
        #[command(flatten)]
        cluster: ClusterArg,
        /// Leave the tokens and api.crt as they are
        #[arg(long)]
        keep_clients: bool,
    },
    /// Make or replace D/NAME.token for a grid of real boxes, or withdraw it
    Token {
        #[command(flatten)]
        cluster: ClusterArg,
        name: String,
        #[arg(long, required_unless_present = "remove")]
        role: Option<RoleArg>,
        /// The only table that a writer may add to
        #[arg(long, value_name = "T", required_if_eq("role", "write"), requires = "source")]
        table: Option<String>,
        /// The only source that it may write as
        #[arg(long, value_name = "@NAME", required_if_eq("role", "write"), requires = "table")]
        source: Option<String>,
        #[arg(long, conflicts_with_all = ["role", "table"])]
        remove: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleArg {
    Write,
    Read,
    Analyst,
    Admin,
}

pub async fn execute(command: Command) -> Result<()> {
    let (Command::Apply { cluster, .. }
    | Command::Drain { cluster, .. }
    | Command::Revoke { cluster, .. }
    | Command::Rotate { cluster, .. }
    | Command::Token { cluster, .. }) = &command;
    Authority::load(&cluster.dir)?;
    let (dir, lock) = cluster::lock(&cluster.dir)?;
    let mut authority = Authority::load(&dir)?;
    if let Some(notice) = authority.finish_folder()? {
        if matches!(command, Command::Apply { .. }) {
            return Err(bad_input(format!("{notice}: make them again, and repeat this")));
        }
        eprintln!("{notice}");
    }
    match command {
        Command::Apply { inventory, clients_updated, .. } => apply(authority, &dir, inventory, clients_updated).await,
        Command::Drain { node, .. } => {
            let keeper = drain::take_out(authority, &dir, &node).await?;
            // Repair can take hours, and a revocation must not wait for it.
            drop(lock);
            drain::wait_for_repair(&dir, keeper).await
        }
        Command::Revoke { nodes, .. } => revoke(authority, &nodes).await,
        Command::Rotate { keep_clients: false, .. } => {
            authority.catch_up().await?;
            renew_all(authority, "rotated all keys".into()).await?;
            mark_if_founded(&dir).await
        }
        Command::Rotate { keep_clients: true, .. } => {
            authority.check_is_current().await?;
            authority.add_link_key();
            authority.publish("rotated the boxes' keys".into()).await
        }
        Command::Token { name, role, table, source, .. } => token(authority, &name, role, table, source).await,
    }
}

async fn apply(mut authority: Authority, dir: &Path, inventory: Option<PathBuf>, clients_updated: bool) -> Result<()> {
    let Contents { config: old, next_id, departed, .. } = &authority.contents;
    let mut new = Config::load(&dir.join(CONFIG_FILE))?;
    if let Some(path) = inventory {
        new.network = renumber(inventory::read(&path, None)?, &new.network, *next_id);
    }
    new.api.tokens = old.api.tokens.clone();
    if let Some(gone) = old.network.boxes.iter().find(|it| !new.network.boxes.contains(it)) {
        return Err(bad_input(format!("{} is missing or has moved: `cluster drain` or `revoke` it first", gone.name)));
    }
    let added: Vec<_> = new.network.boxes.iter().filter(|it| !old.network.boxes.contains(it)).cloned().collect();
    if let Some(back) = added.iter().find(|it| it.id.0 < *next_id) {
        return Err(bad_input(format!("the number of {} has been used: give it {next_id} or more", back.name)));
    }
    for config in &mut new.network.boxes {
        config.id = departed.get(&config.name).map_or(config.id, |earlier| earlier.id);
    }
    let is_regrouped = |id, medium| new.network.segment(id).is_ok_and(|segment| segment.medium != medium);
    if new.api.port != old.api.port
        || new.policy.faults_max > old.policy.faults_max
        || old.network.segments.iter().any(|segment| is_regrouped(segment.id, segment.medium.clone()))
    {
        return Err(bad_input("the API's port and a segment's group cannot change, and faults_max cannot rise"));
    }
    new.validate()?;
    if let Some(address) = authority.issuer.address_in_the_way(&new)
        && authority.issuer.address_in_the_way(old).is_none()
        && !clients_updated
    {
        return Err(bad_input(format!(
            "a drained box had {address}. Using it again stops Go and GnuTLS clients whose api.crt was made by 0.4.0 or \
             earlier: give them the present one and add --clients-updated, or choose another address"
        )));
    }
    let is_repeat = !authority.named.is_empty() && toml::to_string(&new)? == toml::to_string(old)?;
    authority.check_is_current().await?;
    if is_repeat {
        return print(format_args!("Start each new box with its file in {}/boxes.", dir.display()));
    }
    authority.contents.next_id =
        new.network.boxes.iter().map(|it| it.id.0 + 1).fold(authority.contents.next_id, u16::max);
    authority.contents.config = new;
    authority.named = added.iter().map(|it| it.name.clone()).collect();
    authority.unseen.extend(authority.named.clone());
    let names: Vec<_> = added.iter().map(|it| it.name.as_str()).collect();
    authority
        .publish(if added.is_empty() { "applied settings".into() } else { format!("added {}", names.join(", ")) })
        .await?;
    names.iter().try_for_each(|name| print(format_args!("Start {name} with {}/boxes/{name}.toml.", dir.display())))
}

/// Boxes that are known keep their numbers and ports, and segments their groups.
fn renumber(mut listed: NetworkConfig, known: &NetworkConfig, next_id: u16) -> NetworkConfig {
    let mut unused = (known.boxes.iter().map(|it| it.id.0 + 1).fold(next_id, u16::max)..).map(NodeId);
    let place = |it: &BoxConfig| (it.name.clone(), it.segment, it.address.map(|address| *address.ip()));
    for config in &mut listed.boxes {
        match known.boxes.iter().find(|it| place(it) == place(config)) {
            Some(same) => *config = same.clone(),
            None => config.id = unused.next().expect("the range has no end"),
        }
    }
    for segment in &mut listed.segments {
        segment.medium = known.segment(segment.id).map_or(&segment.medium, |same| &same.medium).clone();
    }
    listed
}

/// It goes ahead even if the boxes that are left cannot keep the policy, and lowers that.
async fn revoke(mut authority: Authority, names: &[String]) -> Result<()> {
    authority.named.extend(names.iter().cloned());
    authority.catch_up().await?;
    for name in names {
        if !authority.contents.has_left(name) {
            authority.contents.remove_box(name)?;
        }
    }
    let Contents { config, departed, .. } = &mut authority.contents;
    let (grid, policy) = (config.network.grid(), &mut config.policy);
    if policy.validate(&grid).is_err() {
        *policy =
            Policy { faults_max: policy.faults_max.min(Policy::default_faults_max(&grid)), design: None, ..*policy };
        print(format_args!(
            "The boxes that are left allow s = {}. Each adopts that when it restarts.",
            policy.faults_max
        ))?;
    }
    config.validate()?;
    let numbers: Vec<_> = names.iter().map(|name| grid.name(departed[name].id)).collect();
    renew_all(authority, format!("revoked {}", names.join(", "))).await?;
    names.iter().zip(numbers).try_for_each(|(name, id)| {
        print(format_args!(
            "If {name} fed a table or could have, results are provisional until `table stop-feeding --node {id}`."
        ))
    })
}

/// A box sees the tokens that clients send it, and holds the API's private key.
async fn renew_all(mut authority: Authority, change: String) -> Result<()> {
    authority.add_link_key();
    authority.issuer = Issuer::generate()?;
    for token in authority.contents.config.api.tokens.clone() {
        authority.make_token(token)?;
    }
    authority.publish(change).await?;
    print("The old keys are void. Give every client the new api.crt, cluster.json and its token.")
}

/// A folder that was made again from `authority.toml` alone lacks the mark.
async fn mark_if_founded(dir: &Path) -> Result<()> {
    if founding::is_founded(dir) {
        return Ok(());
    }
    let status: Status = Client::open(dir)?.get("/v1/status", &()).await?;
    if status.boxes.iter().any(|it| it.is_voter) { founding::mark_founded(dir) } else { Ok(()) }
}

async fn token(
    mut authority: Authority,
    name: &str,
    role: Option<RoleArg>,
    table: Option<String>,
    source: Option<String>,
) -> Result<()> {
    authority.check_is_current().await?;
    if let Some(role) = role {
        let role = match role {
            RoleArg::Write => Role::Write,
            RoleArg::Read => Role::Read,
            RoleArg::Analyst => Role::Analyst,
            RoleArg::Admin => Role::Admin,
        };
        if table.is_some() && role != Role::Write {
            return Err(bad_input("only --role write takes a table and a source"));
        } else if source.as_ref().is_some_and(|it| !it.starts_with('@') || it.len() < 2) {
            return Err(bad_input("a writer's source has its name in the whole grid, such as @north"));
        }
        let scope =
            table.iter().zip(&source).map(|(table, source)| format!(" for table {table:?} and source {source:?}"));
        let change = format!("made token {name}{}", String::from_iter(scope));
        authority.make_token(TokenDigest { table, source, ..TokenDigest::new(name, role, "") })?;
        return authority.publish(change).await;
    }
    authority.withdraw_token(name)?;
    authority.publish(format!("withdrew token {name}")).await
}
