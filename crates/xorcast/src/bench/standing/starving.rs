//! Which segments are starved in a window, and what that costs.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use xorcast_model::SegmentId;
use xorcast_net::BoxConfig;

use super::outcome::{Outcome, SegmentOutcome};
use crate::bench::Args;
use crate::bench::figures::Spread;

const CALM_RESULT: &str = "calm.result_s";
const STARVED_RESULT: &str = "starved.result_s";

/// The same on every machine, and in every window that has the same leader.
pub fn draw(args: &Args, boxes: &[BoxConfig], leader: Option<&str>) -> Vec<SegmentId> {
    let leading = boxes.iter().find(|it| Some(it.name.as_str()) == leader).map(|it| it.segment);
    let mut others = Vec::from_iter(std::collections::BTreeSet::from_iter(boxes.iter().map(|it| it.segment)));
    others.shuffle(&mut StdRng::seed_from_u64(args.seed));
    let mut starved = Vec::from_iter(args.starve.iter().map(|&it| SegmentId(it)));
    starved.extend(leading.filter(|it| args.starve_leader && !starved.contains(it)));
    others.retain(|it| Some(*it) != leading && !starved.contains(it));
    starved.extend(others.into_iter().take(args.starve_segments.saturating_sub(starved.len())));
    starved
}

pub fn figures(outcome: &Outcome) -> Vec<(String, f64)> {
    let (starved, others): (Vec<_>, Vec<_>) = outcome.segments.iter().partition(|it| it.is_starved);
    let jobs = outcome.jobs.len() as f64;
    if starved.is_empty() {
        return vec![(CALM_RESULT.into(), outcome.result_s), ("calm.jobs".into(), jobs)];
    }
    let mut figures = vec![(STARVED_RESULT.into(), outcome.result_s), ("starved.jobs".into(), jobs)];
    if !others.is_empty() {
        let air = |segments: &[&SegmentOutcome]| {
            Spread::of(segments.iter().map(|it| it.from_close.airtime.total() as f64).collect())
        };
        figures.push(("starved.air_times_usual".into(), air(&starved).worst / air(&others).median));
    }
    figures
}

/// Gives each starved window its result as a multiple of the median calm one's.
pub fn compare_with_calm(windows: &mut [Vec<(String, f64)>]) {
    let find = |window: &[(String, f64)], name| window.iter().find(|it| it.0 == name).map(|it| it.1);
    let calm = Vec::from_iter(windows.iter().filter_map(|window| find(window, CALM_RESULT)));
    let Some(calm_s) = (!calm.is_empty()).then(|| Spread::of(calm).median) else { return };
    for window in windows {
        let times = find(window, STARVED_RESULT).map(|starved_s| starved_s / calm_s);
        window.extend(times.map(|times| ("starved.result_times_calm".into(), times)));
    }
}
