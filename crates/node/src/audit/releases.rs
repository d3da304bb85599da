//! Which program and time-zone rules the cluster's jobs followed, and when. A job follows those of the box that leads.

use serde::{Deserialize, Serialize};
use tokio::time::{Duration, sleep};
use xorcast_catalog::{Command, JobState, Leadership, Setting};
use xorcast_model::wire;

use crate::{Node, Result};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The oldest are forgotten first. IANA makes a few releases a year.
const PERIODS_MAX: usize = 1000;

#[derive(Clone, Copy)]
pub(crate) enum Of {
    ZoneRules,
    Program,
}

impl Of {
    pub fn setting(self) -> String {
        match self {
            Self::ZoneRules => "time-zone rules (format 1)".into(),
            Self::Program => "release (format 1)".into(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Period {
    from_unix_ms: i64,
    release: String,
}

/// Oldest first.
fn periods(setting: Option<&Setting>) -> Vec<Period> {
    setting.and_then(|setting| wire::decode(&setting.value).ok()).unwrap_or_default()
}

fn release_at(periods: Vec<Period>, unix_ms: i64) -> Option<String> {
    periods.into_iter().rfind(|period| period.from_unix_ms <= unix_ms).map(|period| period.release)
}

impl Node {
    /// A leader awaits this before it runs any job.
    pub(crate) async fn record_releases(&self, lead: &Leadership) {
        let Some(rules) = self.engine.zone_rules() else { return };
        tokio::join!(
            self.record(lead, Of::ZoneRules, rules),
            self.record(lead, Of::Program, env!("CARGO_PKG_VERSION"))
        );
    }

    async fn record(&self, lead: &Leadership, of: Of, release: &str) {
        loop {
            let setting = lead.state(|state| state.setting(&of.setting()));
            let mut periods = periods(setting.as_ref());
            if periods.last().is_some_and(|last| last.release == release) {
                return;
            }
            let by = self.stamp(&self.link.grid().name(self.link.id()));
            periods.push(Period { from_unix_ms: by.unix_ms, release: release.to_owned() });
            let value = wire::encode(&&periods[periods.len().saturating_sub(PERIODS_MAX)..]).into();
            let replaces_version = setting.map_or(0, |setting| setting.version);
            if lead.propose(Command::SetSetting { name: of.setting(), replaces_version, value, by }).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    pub(super) async fn committed_unix_ms(&self, id: &str) -> Result<Option<i64>> {
        Ok(match self.catalog.job(id.to_owned(), self.deadline()).await?.map(|job| job.state) {
            Some(JobState::Committed(committed)) => Some(committed.unix_ms),
            _ => None,
        })
    }

    /// `None` if it was not recorded.
    pub(crate) async fn release_at(&self, of: Of, unix_ms: i64) -> Result<Option<String>> {
        let setting = self.catalog.setting(of.setting(), self.deadline()).await?;
        Ok(release_at(periods(setting.as_ref()), unix_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_keeps_the_rules_of_its_time_through_upgrades() {
        let stored = Setting { version: 2, value: b"\x02\x14\x052026f\x28\x052027a".to_vec() };
        for (unix_ms, release) in [(9, None), (10, Some("2026f")), (19, Some("2026f")), (20, Some("2027a"))] {
            assert_eq!(release_at(periods(Some(&stored)), unix_ms).as_deref(), release);
        }
    }
}
