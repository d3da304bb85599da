//! Whether every source has delivered, and vouched for, the windows that have closed.

use std::collections::BTreeMap;

use anyhow::Result;
use xorcast_node::api::{Feed, Gap, Table};

use super::about;
use crate::client::Client;

const SILENCE_ADVICE: &str =
    " Have the collector send what is missing, or give it up with `xorcast table declare-lost`";
/// By words of the reason. `declare-lost` mends neither.
const FILE_ADVICE: [(&str, &str); 2] = [
    (
        "has not delivered",
        " Put the file into its spool again. If it is lost, run `xorcast table withdraw --file`, or if it was refused, \
         `xorcast table dismiss`",
    ),
    (
        "no receipt names",
        " Have the collector send a further receipt. If it cannot, run `xorcast table dismiss --keep-rows --file`, or \
         `xorcast table withdraw --file` if the file is wrong",
    ),
];
const AWAY_ADVICE: &str = " Their boxes are down or cut off. Bring those back, and the results become final by themselves. \
    Only for a box that is gone for good, run `xorcast table stop-feeding`";

/// Sources with the same trouble share a line, in the words of the first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cause<'a> {
    BoxIsAway,
    Undecided,
    /// By its reason, up to the first name of a file.
    Gap(&'a str),
    /// Each needs an operator's word of its own.
    Files(&'a str),
}

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let mut findings = Vec::new();
    for Table { name, .. } in client.get::<Vec<_>>("/v1/tables", &()).await? {
        findings.extend(findings_of(&name, &client.get::<Vec<Feed>>("/v1/feeds", &[("table", &name)]).await?));
    }
    Ok(findings)
}

fn findings_of(table: &str, feeds: &[Feed]) -> Vec<String> {
    let mut causes = BTreeMap::new();
    for feed in feeds {
        for (cause, text) in troubles(table, feed) {
            causes.entry(cause).or_insert((text, Vec::new())).1.push(feed.label());
        }
    }
    causes.into_values().filter_map(|(text, sources)| about(&sources, text)).collect()
}

/// The newest gap of each kind, so that a silent collector hides no question for the operator.
fn troubles<'a>(table: &str, feed: &'a Feed) -> Vec<(Cause<'a>, String)> {
    if feed.is_undecided {
        let text = format!(
            "has sent no receipt for table {table} and was not announced, so its files are left alone and results are \
             provisional. If a collector writes there, run `xorcast table start-feeding` with this --source. If it is an \
             archive, move it out of the spool, or run `xorcast table stop-feeding` likewise"
        );
        return vec![(Cause::Undecided, text)];
    }
    let is_question = |gap: &Gap| !gap.files_in_doubt.is_empty() || gap.withdrawn_load.is_some();
    let newest = |asks| {
        feed.gaps.iter().rfind(|gap| (!gap.is_initial || gap.withdrawn_load.is_some()) && is_question(gap) == asks)
    };
    let describe = |gap @ Gap { from, reason, .. }: &'a Gap| {
        let (cause, advice) = match gap.is_box_away {
            _ if is_question(gap) => (Cause::Files(reason), ""),
            true => (Cause::BoxIsAway, AWAY_ADVICE),
            false => (Cause::Gap(reason.split('"').next().unwrap_or(reason)), advice_on(reason)),
        };
        (cause, format!("{reason} for window {from} of table {table}. `xorcast table feeds` lists them all.{advice}"))
    };
    [false, true].into_iter().filter_map(newest).map(describe).collect()
}

fn advice_on(reason: &str) -> &'static str {
    FILE_ADVICE.iter().find(|it| reason.contains(it.0)).map_or(SILENCE_ADVICE, |it| it.1)
}

#[test]
fn sources_that_wait_for_absent_boxes_share_one_line_which_gives_nothing_up() {
    let feed = |node: u32| {
        let gap = serde_json::json!({
            "from": format!("2027-01-05T10:{node}Z"), "to": "", "is_initial": false, "files_in_doubt": [],
            "is_box_away": node < 40,
            "reason": match node {
                40 => "has sent no receipt".to_owned(),
                41 => "has delivered a file that no receipt names".to_owned(),
                _ => format!("has not delivered \"{node}.csv\""),
            },
        });
        serde_json::json!({ "node": format!("n{node}"), "source": ".", "is_stopped": false, "is_undecided": false, "gaps": [gap] })
    };
    let feeds: Vec<Feed> = serde_json::from_value((15..45).map(feed).collect()).unwrap();
    let gives_up = Vec::from_iter(findings_of("t", &feeds).iter().map(|it| it.contains("declare-lost")));
    assert_eq!(gives_up, [false, false, false, true]);
}
