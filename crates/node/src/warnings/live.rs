//! An island's findings: the live result of an alert's last closed window. An open window's figures are not yet the
//! window's, and would raise and clear a warning as they grew.

use std::io::Read;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::Schedule;
use xorcast_live::{Figures, Question};
use xorcast_model::Moment;
use xorcast_warn::{Finding, Sight, Terms, Version, Witness, cells_of};

use super::counts_by;
use super::options::terms_of;
use super::watch::Post;
use crate::Node;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn follow(node: &Node, post: Post<'_>) {
    let (schedule, Some(terms), mut judged) = (&post.of.schedule, terms_of(&post.of.schedule), None) else { return };
    loop {
        let window = Moment::new(node.best_unix_ms() - i64::from(schedule.grace_ms), schedule.window_s).closed;
        let question = Question { schedule: post.of.name.clone(), window: Some(window) };
        let outcome = match node.live.figures(question, None, Duration::ZERO).await {
            Ok(figures) if window < schedule.from || judged == Some(Ok(figures.label.id.clone())) => None,
            Ok(figures) => {
                let (id, schedule, terms) = (figures.label.id.clone(), schedule.clone(), terms.clone());
                let finding = node.cpu.brief(move || read(&figures, &schedule, &terms)).await;
                Some(finding.map(|finding| post.tell(|it| it.see(finding))).map(|()| id))
            }
            Err(error) => Some(Err(error.to_string())),
        };
        if let Some(outcome) = outcome.filter(|it| Some(it) != judged.as_ref()) {
            _ = outcome.as_ref().inspect_err(|reason| post.tell(|it| it.fail(reason.to_string())));
            judged = Some(outcome);
        }
        sleep(LOOK_INTERVAL).await;
    }
}

fn read(figures: &Figures, schedule: &Schedule, terms: &Terms) -> Result<Finding, String> {
    let (label, mut csv) = (&figures.label, Vec::new());
    figures.reader().and_then(|mut it| it.read_to_end(&mut csv)).map_err(|error| error.to_string())?;
    let version =
        Version { gathered_unix_ms: label.as_of_unix_ms, ..Version::before(terms.defined_unix_ms, label.window) };
    let finding = Finding::read(version, false, &csv, terms, schedule.coverage.as_ref().map(|it| &it.count[..]))?;
    let shares = cells_of(&csv, &terms.key)?.filter(|_| counts_by(schedule, &terms.key));
    let shares = shares.map(|all| all.into_iter().map(|(key, share)| (key, share.parse().ok())).collect());
    let witness = shares.map(|shares| Witness::Counts(format!("the live result of {}", label.window), shares));
    Ok(Finding { sight: Sight::Through(Vec::from_iter(witness)), ..finding })
}
