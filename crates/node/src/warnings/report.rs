//! What is firing, from the box that judges.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_model::wire;
use xorcast_net::Class;
use xorcast_warn::{Place, Subject, Topic, View};

use crate::services::WARNINGS;
use crate::{Error, Node, Result, api};

const UNKNOWN_KEYS_MAX: usize = 1_000;
/// An election, or an island's beginning, takes less.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) fn serve(node: &Node) {
    let own = node.clone();
    node.link.serve(WARNINGS, move |_, _| {
        let node = own.clone();
        async move { wire::encode_compressed(&node.own_warnings().await) }
    });
}

impl Node {
    pub async fn warnings(&self) -> Result<api::Warnings> {
        if self.check_has_warnings().is_err() && self.catalog.leader().borrow().is_some() {
            return Ok(api::Warnings::default());
        }
        let ask = async {
            loop {
                let mut leader = self.catalog.leader();
                let reply = tokio::select! { biased;
                    reply = self.link.call(self.live.coordinator(), WARNINGS, Class::Plain, Bytes::new()) => reply.ok(),
                    _ = leader.changed() => None,
                };
                match reply.and_then(|it| wire::decode_compressed(&it).ok()?) {
                    Some(warnings) => return warnings,
                    None => sleep(RETRY_DELAY).await,
                }
            }
        };
        let answer = timeout_at(Instant::now() + ANSWER_WAIT_MAX.mul_f64(self.link.slowness()), ask).await;
        answer.map_err(|_| Error::unavailable("no box in reach judges warnings just now"))
    }

    /// `None` unless this box judges them.
    pub(crate) async fn own_warnings(&self) -> Option<api::Warnings> {
        let (view, receivers) = self.watches.report()?;
        let node = self.link.grid().name(self.link.id());
        Some(self.cpu.brief(move || api::Warnings { receivers, node, ..describe(&view) }).await)
    }
}

fn describe(view: &View) -> api::Warnings {
    let firing = view.board.warnings().map(|(topic, it)| api::Warning {
        schedule: topic.alert.clone(),
        key: if let Subject::Key(key) = &topic.subject { Some(key.clone()) } else { None },
        since: it.since.window.to_string(),
        window: it.version.window.to_string(),
        figures: it.figures.clone(),
        unknown: view.doubt(topic),
    });
    let is_stale = |name: &String, it: &Topic| it.alert == *name && matches!(it.subject, Subject::Stale(_));
    let alerts = view.sentries.iter().map(|(name, sentry)| {
        let mut unknown = sentry.unknown_keys(view.unix_ms).map(|(key, reason)| (key.clone(), reason));
        let unknown_keys = std::collections::BTreeMap::from_iter(unknown.by_ref().take(UNKNOWN_KEYS_MAX));
        api::Alert {
            schedule: name.clone(),
            key_column: sentry.terms.key.clone(),
            window: sentry.version().map(|it| it.window.to_string()),
            stale: view.board.warnings().any(|it| is_stale(name, it.0)),
            trouble: sentry.trouble().cloned(),
            unknown_count: (unknown_keys.len() + unknown.count()) as u64,
            unknown_keys,
        }
    });
    let island = matches!(view.place, Place::Island(_));
    api::Warnings { firing: firing.collect(), alerts: alerts.collect(), island, ..Default::default() }
}
