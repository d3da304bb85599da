//! The leader's findings: an alert's newest committed result, and the very results that it was made from.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xorcast_catalog::{Job, Leadership, State};
use xorcast_live::{WINDOWS_BEFORE, jobs_of_own_time, lacking_boxes};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_warn::{Terms, Version};

use super::ground::Ground;
use super::inquiry::Inquiry;
use super::live;
use super::options::terms_of;
use super::watch::Post;
use crate::{Error, ErrorKind, Node, Result};

/// The log changes with every file.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const READ_WAIT_MAX: Duration = Duration::from_secs(60);
const RECALLED_WINDOWS_MAX: usize = 1_000;

/// The window and the revision of a schedule's newest result.
pub(super) fn newest(state: &State, name: &str) -> Option<(Window, u32)> {
    state.windows_run(name).find_map(|window| Some((window, state.result(name, window)?.revision)))
}

pub(super) async fn follow(node: &Node, lead: Leadership, post: Post<'_>) {
    let Some(terms) = terms_of(&post.of.schedule) else { return };
    tokio::join!(biased; judge_each(node, lead.clone(), &post, &terms), recall_keys(node, &lead, &post, &terms));
}

/// Another leader may have seen a key lose its row. The last results have it, or the last that lacked nothing.
async fn recall_keys(node: &Node, lead: &Leadership, post: &Post<'_>, terms: &Terms) {
    if !post.may_lack_keys().await {
        return;
    }
    let (name, sql) = (post.of.name.clone(), post.of.schedule.sql.clone());
    let earlier = lead.study(move |state| {
        let results = state.windows_run(&name).filter_map(|window| Some((window, state.result(&name, window)?)));
        let mut found = Vec::new();
        for (window, job) in results.take(RECALLED_WINDOWS_MAX).take_while(|it| it.1.sql == sql) {
            let is_whole = |it: &Job| it.pin.given_up.is_empty() && lacking_boxes(state, it).next().is_none();
            let is_last = !found.is_empty() && jobs_of_own_time(state, job.clone()).iter().all(|it| is_whole(it));
            found.extend((is_last || found.len() <= WINDOWS_BEFORE).then_some((window, job.revision)));
            if is_last {
                break;
            }
        }
        found
    });
    let inquiry = Inquiry::new(node, post.of, post.all, terms, Some(lead.clone()));
    for (window, revision) in earlier.await.into_iter().skip(1) {
        let ground = Ground::Committed(post.of.name.clone(), window, revision);
        match in_time(node, inquiry.read(&ground, Version::before(terms.defined_unix_ms, window))).await {
            Ok(finding) => post.tell(|it| it.recall(&finding)),
            Err(error) => tracing::warn!(%error, "keys that only {} had are not listed as unknown", ground.name()),
        }
    }
}

/// A result that takes long to judge is finished all the same, or revisions that come faster would starve the alert.
async fn judge_each(node: &Node, mut lead: Leadership, post: &Post<'_>, terms: &Terms) {
    let (name, mut judged) = (&post.of.name, None);
    let mut inquiry = Inquiry::new(node, post.of, post.all, terms, Some(lead.clone()));
    loop {
        let newest = lead.state(|state| newest(state, name));
        let Some((window, _)) = newest.filter(|_| newest != judged) else {
            tokio::join!(lead.changed(), sleep(LOOK_INTERVAL));
            continue;
        };
        match judge(&mut inquiry, &lead, post, window).await {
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
    let (name, node) = (post.of.name.clone(), inquiry.node);
    let found = lead.study(move |state| {
        let job = state.result(&name, window)?;
        Some((jobs_of_own_time(state, job.clone()).iter().any(|it| leaves_out_forecasts(it)), job.into_owned()))
    });
    let (lacks_table, job) =
        in_time(node, async { found.await.ok_or_else(|| Error::unavailable("its result has gone")) }).await?;
    if job.sql != post.of.schedule.sql || job.format != OutputFormat::Csv {
        return Err(Error::invalid(format!("{} is from before the alert was set as it is", job.id)));
    }
    let version = Version { revision: job.revision, ..Version::before(inquiry.terms.defined_unix_ms, window) };
    let ground = Ground::Committed(post.of.name.clone(), window, job.revision);
    let finding = in_time(node, inquiry.read(&ground, version)).await?;
    post.tell(|it| it.see(finding.clone()));
    // A file of weather lies on one segment, but every box has a copy for live results.
    let made = if lacks_table { node.made_for_alert(&post.of.name, window).await.ok() } else { None };
    let finding = match made {
        Some(made) => finding.helped_by(in_time(node, live::read(inquiry, made)).await?),
        None => in_time(node, inquiry.judge(ground, finding)).await?,
    };
    post.tell(|it| it.see(finding));
    Ok(())
}

/// A live result has a limit of its own, which may be longer.
async fn in_time<T>(node: &Node, read: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = timeout(READ_WAIT_MAX.mul_f64(node.link.slowness()), read).await;
    outcome.unwrap_or_else(|_| Err(Error::unavailable("its results are out of reach")))
}

fn leaves_out_forecasts(job: &Job) -> bool {
    job.pin.gaps.leaves_out_files() && (job.pin.forecasts.is_some() || !job.pin.results.is_empty())
}
