//! `xorcast warning`, and the options of `schedule set` that make an alert.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use itertools::Itertools;
use xorcast_node::ErrorKind;
use xorcast_node::api::{AlertOptions, DismissWarning, RemoveReceiver, Schedule, SetReceiver, Warning, Warnings};

use super::ClusterArg;
use crate::client::Client;
use crate::exit::{bad_input, print, print_lines};
use crate::files::read_text;
use crate::terminal::legible;

const PASSWORD_VARIABLE: &str = "XORCAST_RECEIVER_PASSWORD";
const NO_RECEIVER: &str = "its warnings are sent nowhere: see `xorcast warning set-receiver`";
const UNKNOWN_KEYS_SHOWN: usize = 5;

#[derive(Subcommand)]
pub enum Command {
    /// Print what is firing, and the state of each alert and receiver. It needs no leader
    List {
        #[command(flatten)]
        cluster: ClusterArg,
        /// Ask this box, for what it can reach [default: one that has the log, or else any]
        #[arg(long, value_name = "NODE")]
        node: Option<String>,
        #[arg(long)]
        json: bool,
    },
    /// Have the boxes send warnings to Alertmanager or to an MQTT broker
    SetReceiver {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long)]
        name: String,
        /// Such as http://alertmanager:9093, or mqtt://user@broker/TOPIC. XORCAST_RECEIVER_PASSWORD gives the password
        #[arg(long)]
        url: String,
        /// Its certificate authority
        #[arg(long, value_name = "FILE")]
        ca: Option<PathBuf>,
        /// A further label for Alertmanager. It may be given several times
        #[arg(long, value_name = "NAME=VALUE")]
        label: Vec<String>,
    },
    /// Stop sending to a receiver. Its warnings are told that nobody keeps them up any more
    RemoveReceiver {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long)]
        name: String,
    },
    /// Clear a warning that no result will, as for a feeder that has gone. A later window may raise it again
    Dismiss {
        #[command(flatten)]
        cluster: ClusterArg,
        /// The alert's
        #[arg(long)]
        name: String,
        /// [default: the warnings that the alert is stale]
        #[arg(long, value_name = "VALUE")]
        key: Option<String>,
    },
}

#[derive(Args)]
pub struct AlertArgs {
    /// Make it an alert: each value of this output column in the newest result has a warning. '' ends that
    #[arg(long, value_name = "COLUMN")]
    alert: Option<String>,
    /// An alert's BOOLEAN column: true raises a row's key, false may clear it, and NULL does neither
    #[arg(long, value_name = "COLUMN")]
    when: Option<String>,
    /// A warning is cleared only if its key lacks at most this share of its readings [default: 0]
    #[arg(long, value_name = "SHARE", allow_negative_numbers = true)]
    max_missing: Option<f64>,
    /// Warn if the newest result's window closed longer ago than this [default: one window and twice the deadline]
    #[arg(long, value_name = "SECONDS")]
    stale_after: Option<u32>,
}

impl AlertArgs {
    pub fn options(self) -> Option<AlertOptions> {
        let Self { alert: key_column, when: when_column, max_missing, stale_after: stale_after_s } = self;
        Some(AlertOptions { key_column, when_column, max_missing, stale_after_s })
            .filter(|it| *it != Default::default())
    }
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::List { cluster, node, json } => {
            let warnings: Warnings = cluster.client()?.get_in_reach("/v1/warnings", node.as_deref()).await?;
            if json {
                print_lines(serde_json::to_string_pretty(&warnings)?)
            } else {
                describe(&warnings).try_for_each(print)
            }
        }
        Command::SetReceiver { cluster, name, mut url, ca, label } => {
            if let (Ok(password), Ok(mut parsed)) = (std::env::var(PASSWORD_VARIABLE), url::Url::parse(&url)) {
                _ = parsed.set_password(Some(&password.replace('%', "%25")));
                url = parsed.into();
            }
            let pair = |text: &String| {
                let pair = text.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned()));
                pair.ok_or_else(|| bad_input(format!("--label takes NAME=VALUE, and not {text:?}")))
            };
            let (labels, ca) = (label.iter().map(pair).try_collect()?, ca.as_deref().map(read_text).transpose()?);
            cluster.client()?.post::<()>("/v1/receivers", &SetReceiver { name: name.clone(), url, ca, labels }).await?;
            print(format_args!("warnings go to {name}. `xorcast warning list` says whether it has been reached"))
        }
        Command::RemoveReceiver { cluster, name } => {
            let client = cluster.client()?;
            if client.get::<Warnings>("/v1/warnings", &()).await?.receivers.iter().all(|it| it.name != name) {
                return Err(bad_input(format!("there is no receiver {name:?}")));
            }
            client.post::<()>("/v1/receiver/remove", &RemoveReceiver { name: name.clone() }).await?;
            print(format_args!("receiver {name} is removed"))
        }
        Command::Dismiss { cluster, name, key } => {
            let client = cluster.client()?;
            let firing = client.get::<Warnings>("/v1/warnings", &()).await?.firing;
            let is_known = firing.iter().any(|it| it.schedule == name && it.key == key);
            client.post::<()>("/v1/warning/dismiss", &DismissWarning { schedule: name, key }).await?;
            print(if is_known {
                "it is cleared"
            } else {
                "the grid has no such warning. A receiver that has it will be told"
            })
        }
    }
}

fn describe(Warnings { firing, alerts, receivers, node, island }: &Warnings) -> impl Iterator<Item = String> {
    let warning = |Warning { schedule, key, since, window, figures, unknown }: &Warning| {
        let figures = figures.iter().map(|(name, cell)| format!("{name} = {cell}")).join(", ");
        let unknown = unknown.as_ref().map(|it| format!(". It is kept, since {it}")).unwrap_or_default();
        match key {
            Some(key) => format!("FIRING {schedule} {} since {since}. In {window}: {figures}{unknown}", legible(key)),
            None => format!("STALE {schedule} since {since}: {figures}"),
        }
    };
    let mut lines = Vec::from_iter(firing.iter().map(warning));
    lines.extend(
        firing.is_empty().then(|| if alerts.is_empty() { "there are no alerts" } else { "nothing is firing" }.into()),
    );
    for alert in alerts {
        let judged =
            alert.window.as_ref().map_or("has judged no result".into(), |it| format!("has judged window {it}"));
        let trouble = alert.trouble.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
        lines.push(format!("alert {} {judged}{trouble}", alert.schedule));
        let shown = alert.unknown_keys.iter().take(UNKNOWN_KEYS_SHOWN);
        lines.extend(shown.map(|(key, reason)| format!("  {} is unknown: {reason}", legible(key))));
        let rest = alert.unknown_count.saturating_sub(UNKNOWN_KEYS_SHOWN as u64);
        lines.extend((rest > 0).then(|| format!("  and {rest} more are unknown")));
    }
    lines.extend(receivers.iter().map(|it| match (&it.error, it.reached_unix_ms) {
        (Some(error), _) => format!("receiver {} at {} CANNOT BE REACHED: {error}", it.name, it.url),
        (None, Some(_)) => format!("receiver {} at {} is up to date", it.name, it.url),
        (None, None) => format!("receiver {} at {} has yet to answer", it.name, it.url),
    }));
    lines.extend(
        island.then(|| format!("This is from {node}, on an island. It judges only the keys that it has readings of")),
    );
    lines.into_iter()
}

/// For `schedule set`.
pub async fn announce(client: &Client, Schedule { alert, .. }: &Schedule) -> Result<()> {
    let Some(AlertOptions { key_column: Some(key), max_missing: Some(share), stale_after_s: Some(stale_s), .. }) =
        alert
    else {
        return Ok(());
    };
    print(format_args!(
        "It warns by {key}. A {key} is cleared only if it lacks at most {}% of its readings, and a result is stale {stale_s} s after its close",
        (share * 1e6).round() / 1e4
    ))?;
    match client.get::<Warnings>("/v1/warnings", &()).await {
        Ok(warnings) if warnings.receivers.is_empty() => print(format_args!("So far {NO_RECEIVER}")),
        _ => Ok(()),
    }
}

/// For `doctor`. A warning that fires is no fault of the grid's.
pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let Warnings { firing, alerts, receivers, node, .. } = match client.get("/v1/warnings", &()).await {
        // A box of an earlier release.
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(Vec::new()),
        listed => listed?,
    };
    let stale = firing.iter().filter(|it| it.key.is_none());
    let stale = stale.map(|it| format!("{}: the alert is stale: {}", it.schedule, it.figures.values().join(", ")));
    let unsent = alerts.iter().filter(|_| receivers.is_empty()).map(|it| format!("{}: {NO_RECEIVER}", it.schedule));
    let failing = receivers.iter().filter_map(|it| {
        Some(format!("{node} cannot send warnings to receiver {} at {}: {}", it.name, it.url, it.error.as_ref()?))
    });
    Ok(stale.chain(unsent).chain(failing).collect())
}

#[test]
fn a_key_cannot_add_a_line_or_pass_for_another() {
    let warning = |key: &str| {
        let (since, window, figures) = ("W".into(), "W".into(), Default::default());
        Warning { schedule: "x".into(), key: Some(key.into()), since, window, figures, unknown: None }
    };
    let firing = ["süd", "F1 ", "a\nb\x1b", "a\\nb"].map(warning).into();
    let lines = describe(&Warnings { firing, ..Default::default() }).collect_vec();
    let keys = ["süd", r#""F1 ""#, r#""a\nb\u{1b}""#, r#""a\\nb""#];
    assert_eq!(lines, keys.map(|it| format!("FIRING x {it} since W. In W: ")));
}
