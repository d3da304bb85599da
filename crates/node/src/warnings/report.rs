//! What is firing, from the box that judges.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_model::wire;
use xorcast_net::Class;
use xorcast_warn::{Board, Subject, Topic, View, Warning};

use crate::services::WARNINGS;
use crate::{Error, Node, Result, api};

const UNKNOWN_KEYS_MAX: usize = 1_000;
/// An election, or an island's beginning, takes less.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Reasons change with the time alone.
const REPORT_LIFE: Duration = Duration::from_secs(1);

/// A list may have megabytes, and any number of consoles may ask. So it is made once, read once, and shared.
#[derive(Default)]
pub(super) struct Reports {
    own: Mutex<Option<Made>>,
    /// The last from the box that judges.
    heard: Mutex<Option<Report>>,
}

struct Made {
    at: Instant,
    /// Whether it is the leader's, and how often the view had changed.
    edition: (bool, u64),
    report: Report,
}

#[derive(Clone)]
pub(crate) struct Report {
    pub warnings: Arc<api::Warnings>,
    /// As it travels.
    sealed: Bytes,
}

pub(super) fn serve(node: &Node) {
    let own = node.clone();
    node.link.serve(WARNINGS, move |_, _| {
        let node = own.clone();
        async move {
            node.own_warnings().await.map_or_else(|| wire::encode_compressed(&None::<api::Warnings>), |it| it.sealed)
        }
    });
}

impl Node {
    pub async fn warnings(&self) -> Result<Arc<api::Warnings>> {
        if self.check_has_warnings().is_err() && self.catalog.leader().borrow().is_some() {
            return Ok(Arc::default());
        }
        // Before the list is made, as this box drops them once the log has them.
        let kept = self.watches.kept.sealed();
        let ask = async {
            loop {
                let mut leader = self.catalog.leader();
                let reply = tokio::select! { biased;
                    reply = self.link.call(self.live.coordinator(), WARNINGS, Class::Plain, Bytes::new()) => reply.ok(),
                    _ = leader.changed() => None,
                };
                match async { self.open_report(reply?).await }.await {
                    Some(warnings) => return warnings,
                    None => sleep(RETRY_DELAY).await,
                }
            }
        };
        let answer = timeout_at(Instant::now() + ANSWER_WAIT_MAX.mul_f64(self.link.slowness()), ask).await;
        let answer = answer.map_err(|_| Error::unavailable("no box in reach judges warnings just now"))?;
        Ok(match kept.or_else(|| self.watches.kept.sealed()).filter(|_| !answer.island) {
            Some(kept) => self.cpu.brief(move || with_kept(answer, &Board::open(Some(&kept)))).await,
            None => answer,
        })
    }

    async fn open_report(&self, sealed: Bytes) -> Option<Arc<api::Warnings>> {
        let mut heard = self.watches.reports.heard.lock().await;
        if heard.as_ref().is_none_or(|it| it.sealed != sealed) {
            let open = move || Some(Report { warnings: wire::decode_compressed::<Option<_>>(&sealed).ok()??, sealed });
            *heard = self.cpu.brief(open).await;
        }
        Some(heard.as_ref()?.warnings.clone())
    }

    /// `None` unless this box judges them.
    pub(crate) async fn own_warnings(&self) -> Option<Report> {
        let mut own = self.watches.reports.own.lock().await;
        let watch = self.watches.present()?;
        let edition = (watch.is_leaders, watch.changes.load(Ordering::Relaxed));
        let (view, receivers) =
            (watch.view.borrow().clone()?, Vec::from_iter(watch.receivers.lock().values().cloned()));
        drop(watch);
        let is_present = |it: &Made| {
            it.edition == edition && it.report.warnings.receivers == receivers && it.at.elapsed() < REPORT_LIFE
        };
        if !own.as_ref().is_some_and(is_present) {
            let node = self.link.grid().name(self.link.id());
            let make = move || {
                let warnings = Arc::new(api::Warnings { receivers, node, ..describe(&view) });
                Report { sealed: wire::encode_compressed(&Some(&warnings)), warnings }
            };
            *own = Some(Made { report: self.cpu.brief(make).await, at: Instant::now(), edition });
        }
        Some(own.as_ref()?.report.clone())
    }
}

/// After a cut, the leader answers before it has been handed the island's warnings.
fn with_kept(mut list: Arc<api::Warnings>, kept: &Board) -> Arc<api::Warnings> {
    let listed = BTreeSet::from_iter(list.firing.iter().map(|it| (it.schedule.clone(), it.key.clone())));
    let reason = "the leader has yet to take it over from this box";
    let own = kept.warnings().map(|(topic, it)| describe_warning(topic, it, Some(reason.into())));
    for it in own.filter(|it| it.key.is_some() && !listed.contains(&(it.schedule.clone(), it.key.clone()))) {
        Arc::make_mut(&mut list).firing.push(it);
    }
    list
}

fn describe_warning(topic: &Topic, it: &Warning, unknown: Option<String>) -> api::Warning {
    api::Warning {
        schedule: topic.alert.clone(),
        key: if let Subject::Key(key) = &topic.subject { Some(key.clone()) } else { None },
        since: it.since.window.to_string(),
        window: it.version.window.to_string(),
        figures: it.figures.clone(),
        unknown,
    }
}

fn describe(view: &View) -> api::Warnings {
    let firing = view.board.warnings().map(|(topic, it)| describe_warning(topic, it, view.doubt(topic)));
    let is_stale = |name: &String, it: &Topic| it.alert == *name && matches!(it.subject, Subject::Stale(_));
    let alerts = view.sentries.iter().map(|(name, sentry)| {
        let mut unknown = sentry.unknown_keys(view.unix_ms).map(|(key, reason)| (key.clone(), reason));
        let unknown_keys = BTreeMap::from_iter(unknown.by_ref().take(UNKNOWN_KEYS_MAX));
        api::Alert {
            schedule: name.clone(),
            key_column: sentry.terms.key.clone(),
            window: sentry.judged_window().map(|it| it.to_string()),
            stale: view.board.warnings().any(|it| is_stale(name, it.0)),
            trouble: sentry.trouble().cloned(),
            unknown_count: (unknown_keys.len() + unknown.count()) as u64,
            unknown_keys,
        }
    });
    let island = view.place.island.is_some();
    api::Warnings { firing: firing.collect(), alerts: alerts.collect(), island, ..Default::default() }
}
