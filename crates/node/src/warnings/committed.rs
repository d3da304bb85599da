//! The leader's findings: an alert's newest committed result, and the very results that it was made from.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xorcast_catalog::{Job, Leadership, State, schedule_behind, scheduled_id};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_warn::{Finding, Version};

use super::evidence::Inquiry;
use super::ground::Ground;
use super::live;
use super::options::terms_of;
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
    let mut inquiry =
        Inquiry { node, all: post.all, terms: &terms, lead: Some(lead.clone()), histories: Default::default() };
    loop {
        // Shares that were unknown may be known once the leader has examined the counts.
        let newest = lead.state(|state| Some((newest(state, name)?, state.stamp_of_examinations())));
        let Some(&((window, _), _)) = newest.as_ref().filter(|_| newest != judged) else {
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
    let (node, terms, name) = (inquiry.node, inquiry.terms, post.of.name.clone());
    let found = lead.study(move |state| {
        let job = state.job(&state.result(&name, window)?.id)?;
        let is_revision = state.revisions(&name, window).any(|it| it.revision < job.revision && it.output().is_some());
        Some((leaves_out_forecasts(state, &job), job, is_revision))
    });
    let (lacks_table, job, is_revision) = found.await.ok_or_else(|| Error::unavailable("its result has gone"))?;
    if job.since_pin.is_void || job.format != OutputFormat::Csv {
        return Err(Error::invalid(format!("{} is void, or from before the alert was set", job.id)));
    }
    let version = Version { revision: job.revision, ..Version::before(terms.defined_unix_ms, window) };
    let ground = Ground::Committed(lead.clone(), post.of.name.clone(), window, job.revision);
    let (csv, own) = (ground.text(node, &[]).await?, terms.clone());
    let read = node.cpu.brief(move || Finding::read(version, is_revision, &csv, &own));
    let finding = read.await.map_err(Error::invalid)?;
    post.tell(|it| it.see(finding.clone()));
    // A file of weather lies on one segment, but every box has a copy for live results.
    let finding = match if lacks_table { node.made_live(&post.of.name, Some(window)).await.ok() } else { None } {
        Some(made) => finding.helped_by(live::read(inquiry, made).await?),
        None => Finding { sight: inquiry.sight(ground).await?, ..finding },
    };
    post.tell(|it| it.see(finding));
    Ok(())
}

/// Whether it, or a result of its own time behind it, reads results and had to leave files out.
fn leaves_out_forecasts(state: &State, job: &Job) -> bool {
    job.pin.results.iter().any(|(table, pinned)| {
        let own = pinned.read.iter().filter(|it| job.windows.last() <= Some(&it.0));
        let read = |&(window, revision): &_| state.job(&scheduled_id(schedule_behind(table)?, window, revision));
        job.pin.gaps.leaves_out_files() || own.filter_map(read).any(|it| leaves_out_forecasts(state, &it))
    })
}
