//! An island's findings: the live result of an alert's last closed window. An open window's figures are not yet the
//! window's, and would raise and clear a warning as they grew.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_model::Moment;
use xorcast_warn::{Finding, Version};

use super::evidence::Inquiry;
use super::ground::Ground;
use super::options::terms_of;
use super::watch::Post;
use crate::live::Made;
use crate::{Error, ErrorKind, Node, Result};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn follow(node: &Node, post: Post<'_>) {
    let (schedule, Some(terms), mut judged) = (&post.of.schedule, terms_of(&post.of.schedule), None) else { return };
    let mut inquiry = Inquiry { node, all: post.all, terms: &terms, lead: None, histories: Default::default() };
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
        match async { read(&mut inquiry, made.map_err(Error::invalid)?).await }.await {
            Ok(finding) => post.tell(|it| it.see(finding)),
            Err(error) => {
                judged.take_if(|_| error.kind != ErrorKind::Invalid);
                post.tell(|it| it.fail(error.message));
            }
        }
    }
}

pub(super) async fn read(inquiry: &mut Inquiry<'_>, made: Arc<Made>) -> Result<Finding> {
    let (label, csv, terms) = (&made.figures.label, made.sheet.csv.clone(), inquiry.terms.clone());
    let version =
        Version { gathered_unix_ms: label.as_of_unix_ms, ..Version::before(terms.defined_unix_ms, label.window) };
    let finding = inquiry.node.cpu.brief(move || Finding::read(version, false, &csv, &terms)).await;
    Ok(Finding { sight: inquiry.sight(Ground::Live(made)).await?, ..finding.map_err(Error::invalid)? })
}
