//! An island's findings: the live result of an alert's last closed window. An open window's figures are not yet the
//! window's, and would raise and clear a warning as they grew.

use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::RankedSchedule;
use xorcast_model::Moment;
use xorcast_warn::{Finding, Sight, Terms, Version, Witness, keys_in};

use super::counts_by;
use super::options::terms_of;
use super::watch::Post;
use crate::Node;
use crate::live::Made;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn follow(node: &Node, post: Post<'_>) {
    let (schedule, Some(terms), mut judged) = (&post.of.schedule, terms_of(&post.of.schedule), None) else { return };
    loop {
        sleep(LOOK_INTERVAL).await;
        let window = Moment::new(node.best_unix_ms() - i64::from(schedule.grace_ms), schedule.window_s).closed;
        if window < schedule.from {
            continue;
        }
        let made = node.made_live(&post.of.name, Some(window)).await.map_err(|error| error.to_string());
        let gist = Some(made.as_ref().map(|it| it.figures.label.id.clone()).map_err(String::clone));
        if std::mem::replace(&mut judged, gist) == judged {
            continue;
        }
        let (all, terms) = (post.all.to_vec(), terms.clone());
        match node.cpu.brief(move || read(&*made?, &all, &terms)).await {
            Ok(finding) => post.tell(|it| it.see(finding)),
            Err(reason) => post.tell(|it| it.fail(reason)),
        }
    }
}

pub(super) fn read(own: &Made, all: &[RankedSchedule], terms: &Terms) -> Result<Finding, String> {
    let (label, mut witnesses) = (&own.figures.label, Vec::new());
    for (place, made) in own.chain().into_iter().enumerate() {
        let Some(of) = all.iter().find(|it| it.name == made.schedule) else { return Err("a schedule has gone".into()) };
        let (name, has_rows) = (format!("the live result of {:?}", of.name), place > 0 || terms.when.is_some());
        let counts = has_rows && counts_by(&of.schedule, &terms.key);
        // The history has no shares, and nothing says whether an island has all of a table's readings.
        let is_unchecked = (place == 0 && of.reach.lookback_s > 0) || (of.reach.is_one_window() && !counts);
        witnesses.extend((made.lacks_results || is_unchecked).then(|| Witness::Lacks(name.clone())));
        if counts {
            witnesses.push(Witness::Counts(name, made.sheet.shares.clone()));
        } else if has_rows {
            witnesses.extend(keys_in(&made.sheet.csv, &terms.key)?.map(|keys| Witness::Names(name, keys)));
        }
    }
    let version =
        Version { gathered_unix_ms: label.as_of_unix_ms, ..Version::before(terms.defined_unix_ms, label.window) };
    Ok(Finding { sight: Sight::Through(witnesses), ..Finding::read(version, false, &own.sheet.csv, terms)? })
}
