//! An island's findings: the live result of an alert's last closed window. An open window's figures are not yet the
//! window's, and would raise and clear a warning as they grew.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_model::Moment;
use xorcast_warn::{Finding, Version};

use super::ground::Ground;
use super::inquiry::Inquiry;
use super::options::terms_of;
use super::watch::Post;
use crate::live::Made;
use crate::{Error, ErrorKind, Node, Result};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn follow(node: &Node, post: Post<'_>) {
    let (schedule, Some(terms), mut judged) = (&post.of.schedule, terms_of(&post.of.schedule), None) else { return };
    let mut inquiry = Inquiry::new(node, post.of, post.all, &terms, None);
    let mut clock_doubt = None;
    loop {
        sleep(LOOK_INTERVAL).await;
        // By a clock that is slow, no window would ever be overdue.
        let doubt = node.grid_unix_ms().await.err().map(|error| format!("its clock is not confirmed: {error}"));
        if std::mem::replace(&mut clock_doubt, doubt) != clock_doubt {
            post.tell(|it| it.clock_doubt.clone_from(&clock_doubt));
        }
        let window = Moment::new(node.best_unix_ms() - i64::from(schedule.grace_ms), schedule.window_s).closed;
        if window < schedule.from {
            continue;
        }
        let made = node.made_for_alert(&post.of.name, window).await.map_err(|error| error.to_string());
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
    let (label, defined_unix_ms) = (&made.figures.label, inquiry.terms.defined_unix_ms);
    let version = Version { gathered_unix_ms: label.as_of_unix_ms, ..Version::before(defined_unix_ms, label.window) };
    let ground = Ground::Live(made);
    let finding = inquiry.read(&ground, version).await?;
    inquiry.judge(ground, finding).await
}
