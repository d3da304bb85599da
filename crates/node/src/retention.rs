//! How long a table's input is kept.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, DEFAULT_RETENTION_S, Leadership};

use crate::{Error, Node, Result, api};

/// A window must outlive its own close, or it would expire before its job is submitted.
const RETENTION_WINDOWS_MIN: u64 = 2;
const INTERVAL: Duration = Duration::from_secs(5);
/// How long the agreed time is carried on by this box's monotonic clock.
const AGREEMENT_AGE_MAX: Duration = Duration::from_secs(60);
/// Input that is past its time first gets the results that it is owed, unless they take this long.
const HOLD_MAX: Duration = Duration::from_secs(3600);

/// Dates new input and expires old, for as long as this box leads. `is_needed` says whether a schedule still waits for
/// input that is overdue at a time.
pub(crate) async fn keep(node: &Node, lead: Leadership, is_needed: impl Fn(i64) -> bool) {
    let (mut agreement, mut held_since) = (None::<(Instant, i64)>, None);
    loop {
        if lead.state(|state| !state.tables().is_empty())
            && agreement.is_none_or(|it| it.0.elapsed() > AGREEMENT_AGE_MAX)
        {
            let warn = |error: &Error| tracing::warn!(%error, "no input expires");
            agreement = node.agreed_unix_ms().await.inspect_err(warn).ok().map(|unix_ms| (Instant::now(), unix_ms));
        }
        if let Some((at, unix_ms)) = agreement {
            let agreed_unix_ms = unix_ms.saturating_add(at.elapsed().as_millis() as i64);
            let is_overdue = lead.state(|state| state.has_overdue_input(agreed_unix_ms, DEFAULT_RETENTION_S));
            held_since = (is_overdue && is_needed(agreed_unix_ms)).then(|| held_since.unwrap_or_else(Instant::now));
            let expires = is_overdue && held_since.is_none_or(|since| since.elapsed() > HOLD_MAX);
            if expires || lead.state(|state| state.has_undated_input() || state.has_marks()) {
                let default_retention_s = expires.then_some(DEFAULT_RETENTION_S);
                _ = lead.propose(Command::Age { agreed_unix_ms, default_retention_s }).await;
            }
        }
        sleep(INTERVAL).await;
    }
}

impl Node {
    pub async fn set_retention(&self, who: &str, request: api::SetRetention) -> Result<()> {
        let table = self.table_info(self.table(&request.table).await?.definition).await?;
        let least_s = RETENTION_WINDOWS_MIN * u64::from(table.window_s);
        if request.retention_s < least_s {
            return Err(Error::invalid(format!("input must be kept for at least two windows, which is {least_s} s")));
        }
        let (table, retention_s) = (table.name, Some(request.retention_s));
        self.propose(Command::SetRetention { table, retention_s, by: self.stamp(who) }).await.map(drop)
    }
}
