//! The leader's findings: an alert's newest committed result, and the very results that it was made from.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use xorcast_catalog::{Job, Leadership, State, schedule_behind};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_warn::Version;

use super::ground::Ground;
use super::inquiry::Inquiry;
use super::live;
use super::options::terms_of;
use super::pinned::job_of;
use super::watch::Post;
use crate::{Error, ErrorKind, Node, Result};

/// The log changes with every file.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const READ_WAIT_MAX: Duration = Duration::from_secs(60);

/// The window and the revision of a schedule's newest result.
pub(super) fn newest(state: &State, name: &str) -> Option<(Window, u32)> {
    state.windows_run(name).find_map(|window| Some((window, state.result(name, window)?.revision)))
}

/// A result that takes long to judge is finished all the same, or revisions that come faster would starve the alert.
pub(super) async fn follow(node: &Node, mut lead: Leadership, post: Post<'_>) {
    let (name, Some(terms), mut judged) = (&post.of.name, terms_of(&post.of.schedule), None) else { return };
    let mut inquiry = Inquiry::new(node, post.of, post.all, &terms, Some(lead.clone()));
    loop {
        let newest = lead.state(|state| newest(state, name));
        let Some((window, _)) = newest.filter(|_| newest != judged) else {
            tokio::join!(lead.changed(), sleep(LOOK_INTERVAL));
            continue;
        };
        let wait = READ_WAIT_MAX.mul_f64(node.link.slowness());
        let outcome = timeout(wait, judge(&mut inquiry, &lead, &post, window)).await;
        match outcome.unwrap_or_else(|_| Err(Error::unavailable("its results are out of reach"))) {
            Ok(()) => judged = newest,
            Err(error) => {
                post.tell(|it| it.fail(format!("window {window} cannot be judged: {error}")));
                match error.kind {
                    ErrorKind::Invalid => judged = newest,
                    _ => sleep(RETRY_DELAY).await,
                }
            }
        }
    }
}

async fn judge(inquiry: &mut Inquiry<'_>, lead: &Leadership, post: &Post<'_>, window: Window) -> Result<()> {
    let name = post.of.name.clone();
    let found = lead.study(move |state| {
        let job = state.result(&name, window)?.into_owned();
        Some((leaves_out_forecasts(state, &job), job))
    });
    let (lacks_table, job) = found.await.ok_or_else(|| Error::unavailable("its result has gone"))?;
    if job.sql != post.of.schedule.sql || job.format != OutputFormat::Csv {
        return Err(Error::invalid(format!("{} is from before the alert was set as it is", job.id)));
    }
    let version = Version { revision: job.revision, ..Version::before(inquiry.terms.defined_unix_ms, window) };
    let ground = Ground::Committed(post.of.name.clone(), window, job.revision);
    let finding = inquiry.read(&ground, version).await?;
    post.tell(|it| it.see(finding.clone()));
    // A file of weather lies on one segment, but every box has a copy for live results.
    let made = if lacks_table { inquiry.node.made_live(&post.of.name, Some(window)).await.ok() } else { None };
    let finding = match made {
        Some(made) => finding.helped_by(live::read(inquiry, made).await?),
        None => inquiry.judge(ground, finding).await?,
    };
    post.tell(|it| it.see(finding));
    Ok(())
}

/// Whether it, or a result of its own time behind it, reads results or forecasts and had to leave files out.
fn leaves_out_forecasts(state: &State, job: &Job) -> bool {
    let (mut ahead, mut seen) = (vec![job.clone()], BTreeSet::new());
    while let Some(job) = ahead.pop() {
        if job.pin.gaps.leaves_out_files() && (job.pin.forecasts.is_some() || !job.pin.results.is_empty()) {
            return true;
        }
        for (table, pinned) in &job.pin.results {
            let name = schedule_behind(table).unwrap_or_default();
            let own = pinned.read.iter().filter(|it| job.windows.last() <= Some(&it.0));
            let new = own.filter(|&&it| seen.insert((name.to_owned(), it)));
            ahead.extend(new.filter_map(|&(window, revision)| job_of(state, name, window, revision)));
        }
    }
    false
}
