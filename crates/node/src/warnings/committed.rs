//! The leader's findings: an alert's newest committed result, and the very results that it was made from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{COUNTED_BYTES_MAX, Job, Leadership, RankedSchedule, State, schedule_behind, window_after};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_warn::{Finding, Sight, Terms, Version, Witness, keys_in};

use super::options::terms_of;
use super::watch::Post;
use super::{counts_by, live};
use crate::{Error, ErrorKind, Node, Result};

/// The log changes with every file.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const READ_WAIT_MAX: Duration = Duration::from_secs(60);
/// Of those that an alert looks back on itself.
const LOOKBACK_WINDOWS_MAX: i64 = 16;

/// The window and the revision of a schedule's newest result.
pub(super) fn newest(state: &State, name: &str) -> Option<(Window, u32)> {
    state.windows_run(name).find_map(|window| Some((window, state.result(name, window)?.revision)))
}

/// A result that takes long to judge is finished all the same, or revisions that come faster would starve the alert.
pub(super) async fn follow(node: &Node, mut lead: Leadership, post: Post<'_>) {
    let (name, Some(terms), mut judged) = (&post.of.name, terms_of(&post.of.schedule), None) else { return };
    loop {
        let newest = lead.state(|state| newest(state, name));
        let Some((window, _)) = newest.filter(|_| newest != judged) else {
            tokio::join!(lead.changed(), sleep(LOOK_INTERVAL));
            continue;
        };
        let wait = READ_WAIT_MAX.mul_f64(node.link.slowness());
        let outcome = timeout(wait, judge(node, &lead, &post, &terms, window)).await;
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

async fn judge(node: &Node, lead: &Leadership, post: &Post<'_>, terms: &Terms, window: Window) -> Result<()> {
    let of = post.of.clone();
    let found = lead.study(move |state| {
        let job = state.job(&state.result(&of.name, window)?.id)?;
        let is_revision =
            state.revisions(&of.name, window).any(|it| it.revision < job.revision && it.output().is_some());
        Some((behind(state, &of, &job), job, is_revision))
    });
    let (behind, job, is_revision) = found.await.ok_or_else(|| Error::unavailable("its result has gone"))?;
    if job.since_pin.is_void || job.format != OutputFormat::Csv {
        return Err(Error::invalid(format!("{} is void, or from before the alert was set", job.id)));
    }
    let version = Version { revision: job.revision, ..Version::before(terms.defined_unix_ms, window) };
    let (csv, own) = (node.text_of(&job, &terms.key).await?, terms.clone());
    let read = node.cpu.brief(move || Finding::read(version, is_revision, &csv, &own));
    let finding = read.await.map_err(Error::invalid)?;
    post.tell(|it| it.see(finding.clone()));
    // A file of weather lies on one segment, but every box has a copy for live results.
    let lacks_table = |it: &Member| !it.job.pin.results.is_empty() && it.job.pin.gaps.leaves_out_files();
    if behind.iter().flatten().any(lacks_table)
        && let Ok(made) = node.made_live(&post.of.name, Some(window)).await
    {
        let (all, terms) = (post.all.to_vec(), terms.clone());
        let live = node.cpu.brief(move || live::read(&made, &all, &terms)).await.map_err(Error::invalid)?;
        post.tell(|it| it.see(finding.helped_by(live)));
        return Ok(());
    }
    let sight = match behind {
        Err(reason) => Sight::Blind(reason),
        Ok(behind) => {
            let testify = |(member, has_rows)| node.testify(member, has_rows, post.all, &terms.key);
            let has_rows = [terms.when.is_some()].into_iter().chain(std::iter::repeat(true));
            Sight::Through(try_join_all(Vec::from_iter(behind.iter().zip(has_rows).map(testify))).await?.concat())
        }
    };
    post.tell(|it| it.see(Finding { sight, ..finding }));
    Ok(())
}

/// A result of the chain.
struct Member {
    job: Job,
    /// Some results that it should have read were missing.
    lacks_results: bool,
}

/// The alert's own result, and then those that were read for its time and its own lookback. What the schedules below it
/// look back on is their history, and not readings of that time.
fn behind(state: &State, alert: &RankedSchedule, own: &Job) -> std::result::Result<Vec<Member>, String> {
    let (mut members, mut ahead, mut seen) = (Vec::new(), vec![own.clone()], BTreeSet::new());
    let all = state.schedules();
    while let Some(job) = ahead.pop() {
        let Some((name, window)) = job.slot() else { continue };
        let (own_time, mut lacks_results) = (window..job.own_end().max(window_after(window, 1)), false);
        let back_s = i64::from(alert.reach.lookback_s).min(LOOKBACK_WINDOWS_MAX * i64::from(alert.schedule.window_s));
        let time = window_after(window, if name == alert.name { -back_s } else { 0 })..own_time.end;
        for (table, pinned) in &job.pin.results {
            let Some(source) = schedule_behind(table).filter(|&it| all.contains_key(it)) else {
                return Err(format!("{} read {table}, whose schedule is gone", job.id));
            };
            if !pinned.read.iter().any(|it| own_time.contains(&it.0)) {
                return Err(format!("{} had no result of {source:?} for its window", job.id));
            }
            let gaps = job.pin.gaps.results.get(table);
            lacks_results |= gaps.is_some_and(|it| it.missing.iter().chain(&it.unreadable).any(|it| time.contains(it)));
            for &(window, revision) in pinned.read.iter().filter(|it| time.contains(&it.0)) {
                let id = state.revisions(source, window).find(|it| it.revision == revision).map(|it| it.id.clone());
                let read =
                    id.and_then(|id| state.job(&id)).ok_or_else(|| format!("a result of {source:?} has gone"))?;
                ahead.extend(seen.insert(read.id.clone()).then_some(read));
            }
        }
        members.push(Member { job, lacks_results });
    }
    Ok(members)
}

impl Node {
    /// Unless it `has_rows` for the keys that do not fire, it can only say whether it lacks input.
    async fn testify(
        &self,
        member: &Member,
        has_rows: bool,
        all: &[RankedSchedule],
        key: &str,
    ) -> Result<Vec<Witness>> {
        let (Member { job, lacks_results }, id) = (member, member.job.id.clone());
        let schedule = all.iter().find(|it| Some(&it.name) == job.schedule.as_ref()).map(|it| &it.schedule);
        let (gaps, counts) = (&job.pin.gaps, schedule.filter(|it| has_rows && counts_by(it, key)));
        let is_own = |window: &Window| job.windows.first() <= Some(window) && *window < job.own_end();
        let lacks_readings =
            gaps.leaves_out_files() || gaps.shortfalls.iter().map(|it| &it.window).chain(&gaps.expired).any(is_own);
        // One count cannot speak for the readings of two tables.
        let is_counted = counts.is_some() && job.pin.reads.len() <= 1;
        let lacks = *lacks_results || job.since_pin.is_void || (lacks_readings && !is_counted);
        let mut witnesses = Vec::from_iter(lacks.then(|| Witness::Lacks(id.clone())));
        if let Some(coverage) = counts.and_then(|it| it.coverage.as_ref()) {
            let missing = self.missing(&id).await?;
            let tally = self.tally_in_reach(job, coverage).await.filter(|_| missing.key_column.is_some());
            let tally = tally.ok_or_else(|| Error::unavailable(format!("the keys of {id} cannot be counted")))?;
            let shares = missing.keys.into_iter().map(|it| (it.missing_share, it.key));
            let shares = shares.map(|(share, key)| (if tally.get(&key).is_some() { share } else { Some(1.0) }, key));
            witnesses.push(Witness::Counts(id, BTreeMap::from_iter(shares.map(|(share, key)| (key, share)))));
        } else if has_rows {
            let (csv, key) = (self.text_of(job, key).await?, key.to_owned());
            let keys = self.cpu.brief(move || keys_in(&csv, &key)).await.map_err(Error::invalid)?;
            witnesses.extend(keys.map(|keys| Witness::Names(id, keys)));
        }
        Ok(witnesses)
    }

    /// The output as CSV. Of Parquet it gives only the `key` column, or nothing if there is none.
    async fn text_of(&self, job: &Job, key: &str) -> Result<Vec<u8>> {
        let file = self.output_of(job, 0)?;
        if file.bytes > COUNTED_BYTES_MAX {
            return Err(Error::invalid(format!("the output of {} has over {} MiB", job.id, COUNTED_BYTES_MAX >> 20)));
        }
        let (bytes, engine, key) =
            (file.pieces.try_collect::<Vec<_>>().await?.concat(), self.engine.clone(), key.to_owned());
        if file.format == OutputFormat::Csv {
            return Ok(bytes);
        }
        let text = self.cpu.brief(move || engine.columns_as_csv(bytes.into(), &[&key], COUNTED_BYTES_MAX as usize));
        Ok(text.await?.unwrap_or_default())
    }
}
