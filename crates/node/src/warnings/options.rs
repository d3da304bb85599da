//! What `schedule set` takes for an alert.

use xorcast_archive::place_of;
use xorcast_catalog::{Alert, Rule, Schedule};
use xorcast_model::engine::OutputFormat;
use xorcast_schedule::Deadline;
use xorcast_warn::Terms;

use crate::{Error, ErrorKind, Node, Result, api};

const MILLION: f64 = 1e6;

/// For a schedule with this CSV header and these columns of results. Its own `alert` is the one that it had.
pub(crate) fn alert_of(
    node: &Node,
    asked: Option<api::AlertOptions>,
    schedule: &Schedule,
    header: &[u8],
    columns: &[String],
) -> Result<Option<Alert>> {
    let api::AlertOptions { key_column, when_column, max_missing, stale_after_s } = asked.unwrap_or_default();
    let kept = schedule.alert.as_ref();
    let Some(key) = key_column.or(kept.map(|it| it.key.clone())).filter(|it| !it.is_empty()) else {
        return match when_column.is_some() || max_missing.is_some() || stale_after_s.is_some() {
            true => {
                Err(Error::invalid("--when, --max-missing and --stale-after are for an alert: give --alert COLUMN"))
            }
            false => Ok(None),
        };
    };
    node.check_has_warnings()?;
    if schedule.format != OutputFormat::Csv {
        return Err(Error::invalid("an alert's results are CSV: give --format csv"));
    }
    let place = |option: &str, name: &String| {
        let all = String::from_utf8_lossy(header);
        let lack = format!("the query has no column {name:?} for {option}: it has {}", all.trim_end());
        place_of(header, name).ok_or_else(|| Error::invalid(lack))
    };
    place("--alert", &key)?;
    let when = when_column.or(kept.and_then(|it| it.when.clone())).filter(|it| !it.is_empty());
    if let Some(when) = &when {
        let is_condition = |column: &String| column.rsplit('"').next().is_some_and(|it| it.contains("BOOLEAN"));
        if *when == key || !columns.get(place("--when", when)?).is_none_or(is_condition) {
            return Err(Error::invalid(format!(
                "--when names a BOOLEAN column other than the key, such as `kw > rating_kw AS is_over`, and {when:?} is none"
            )));
        }
    }
    if max_missing.is_some_and(|it| !(0.0..1.0).contains(&it)) {
        return Err(Error::invalid("--max-missing is a share, from 0 to below 1: 0.05 allows 5%"));
    }
    let stale_after_s = stale_after_s.or(kept.and_then(|it| it.stale_after_s)).filter(|&it| it > 0);
    let least_s = u64::from(schedule.window_s) + u64::from(schedule.grace_ms.div_ceil(1000));
    if stale_after_s.is_some_and(|it| u64::from(it) <= least_s) {
        return Err(Error::invalid(format!(
            "--stale-after must be above {least_s} s: the next result may come a window and the grace after a close"
        )));
    }
    Ok(Some(Alert {
        missing_max_ppm: max_missing.map(|it| (it * MILLION) as u32).or(kept.map(|it| it.missing_max_ppm)).unwrap_or(0),
        defined_unix_ms: kept.filter(|it| it.key == key).map_or(node.best_unix_ms(), |it| it.defined_unix_ms),
        key,
        when,
        stale_after_s,
    }))
}

pub(crate) fn options_of(schedule: &Schedule) -> Option<api::AlertOptions> {
    let Terms { key, when, missing_max, stale_after_ms, .. } = terms_of(schedule)?;
    Some(api::AlertOptions {
        key_column: Some(key),
        when_column: when,
        max_missing: Some(missing_max),
        stale_after_s: u32::try_from(stale_after_ms / 1000).ok(),
    })
}

pub(super) fn terms_of(schedule: &Schedule) -> Option<Terms> {
    let Alert { key, when, missing_max_ppm, stale_after_s, defined_unix_ms } = schedule.alert.clone()?;
    let (window_s, due_ms) = (schedule.window_s, Deadline::of(schedule).ms.max(schedule.grace_ms.into()));
    let stale_after_ms = stale_after_s.map_or(i64::from(window_s) * 1000 + 2 * due_ms, |it| i64::from(it) * 1000);
    let missing_max = f64::from(missing_max_ppm) / MILLION;
    Some(Terms { key, when, missing_max, window_s, stale_after_ms, defined_unix_ms })
}

impl Node {
    pub(super) fn check_has_warnings(&self) -> Result<()> {
        let refusal = || Error::new(ErrorKind::NotNow, "warnings need the upgrade to be finalized");
        self.catalog.rules().has(Rule::Warnings).then_some(()).ok_or_else(refusal)
    }
}
