//! What share of its rows, or of a key's, a result probably lacks. It is judged by the results before it.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use xorcast_model::NodeId;
use xorcast_model::engine::KeyOrigin;

use crate::{Baselines, Coverage, Job};

/// A larger output has no shares by key.
pub const COUNTED_BYTES_MAX: u64 = 32 << 20;

impl Baselines {
    /// By the input rows alone.
    pub fn share_of_rows(&self, job: &Job) -> Option<f64> {
        let Self { earlier, own_rows, .. } = self;
        // A leader with an earlier release does not count them.
        let rows_of = |it: &Job| {
            own_rows.get(&it.id).copied().unwrap_or((!it.reads_other_windows()).then(|| it.pin.window_rows()))
        };
        let (alike, others): (Vec<_>, Vec<_>) =
            earlier.iter().partition(|(it, _)| is_before(it, job) && windowed_tables(it).eq(windowed_tables(job)));
        let most = alike.iter().filter_map(|(it, _)| rows_of(it)).max();
        let doubting = alike.iter().chain(&others).filter(|(it, _)| most.is_none() || self.lasting.contains(&it.id));
        let other = doubting.map(|(it, _)| rows_of(it).unwrap_or(u64::MAX)).max();
        self.evidence(job, &alike).share(rows_of(job)?, Usual { alike: most, other, moved: None })
    }

    /// The column `missing_share` never changes, so it goes only by the schedule's own results.
    pub(crate) fn for_column(mut self) -> Self {
        self.is_partial |= self.highest.take().is_some();
        self.earlier.retain(|(it, _)| it.slot().is_some());
        self
    }

    pub fn evidence(&self, job: &Job, alike: &[&Baseline]) -> Evidence {
        Evidence::of(job, &self.given_up, alike).unless_partial(self.is_partial)
    }

    /// The results that a job's keys are compared with. Those from before a change of a lookup table serve only if the
    /// job may lack input, and they can tell more of that than those since.
    pub fn peers(&self, job: &Job) -> Peers<'_> {
        let (exact, across) = (self.peers_by(job, false), self.peers_by(job, true));
        let tells_more =
            across.alike.len() > exact.alike.len() && (exact.alike.is_empty() || across.evidence < exact.evidence);
        if tells_more && self.share_of_rows(job) != Some(0.0) { across } else { exact }
    }

    pub(crate) fn peers_by(&self, job: &Job, span_lookups: bool) -> Peers<'_> {
        let is_alike =
            |it: &Job| it.has_query_of(job) || (span_lookups && it.sql == job.sql && it.format == job.format);
        let (alike, others): (Vec<_>, Vec<_>) =
            self.earlier.iter().partition(|(it, _)| is_before(it, job) && is_alike(it));
        Peers { evidence: self.evidence(job, &alike), alike, others, span_lookups }
    }

    pub fn moves(&self, job: &Job, peers: &Peers, coverage: &Coverage) -> Option<Moves> {
        if self.has_lookups_below {
            return Some(Moves::AmongAlike);
        }
        let differ = peers.others.iter().any(|(it, _)| it.pin.versions != job.pin.versions);
        Moves::of(coverage, peers.span_lookups, differ)
    }
}

fn is_before(one: &Job, other: &Job) -> bool {
    one.windows.last() < other.windows.last()
}

pub struct Peers<'a> {
    pub evidence: Evidence,
    pub alike: Vec<&'a Baseline>,
    pub others: Vec<&'a Baseline>,
    /// Some of `alike` have other versions of lookup tables.
    pub span_lookups: bool,
}

impl Coverage {
    /// For counting what is due.
    pub fn of_expected(&self) -> Option<Self> {
        Some(Self { key: self.key.clone(), count: self.expected.clone()?, ..Self::default() })
    }
}

/// Between which results a lookup table may have moved meters from key to key.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[cbor(index_only)]
pub enum Moves {
    /// Between a result and those that give its shares.
    #[n(0)]
    AmongAlike,
    /// Only between it and those that may rule out a share of 0.
    #[n(1)]
    FromOthers,
}

impl Moves {
    /// The flags say whether any of the alike results, and of the others, has other versions of lookup tables.
    pub fn of(coverage: &Coverage, alike_differ: bool, others_differ: bool) -> Option<Self> {
        match coverage.key_origin {
            Some(KeyOrigin::Readings) => None,
            Some(KeyOrigin::TimedLookup) => Some(Self::AmongAlike),
            _ if alike_differ => Some(Self::AmongAlike),
            _ => others_differ.then_some(Self::FromOthers),
        }
    }

    /// A loss may be that of any key, even of one that has gained. Gives what is left of the evidence for the keys, by the
    /// counts of all together, and [`Usual::moved`].
    pub fn leave(self, evidence: Evidence, total: u64, usual: Usual) -> (Evidence, Option<u64>) {
        match self {
            Self::AmongAlike if Some(total) < usual.alike.max(usual.other) => (Evidence::None, None),
            Self::AmongAlike => (evidence, usual.alike.map(|_| u64::MAX)),
            Self::FromOthers => (evidence.unless_partial(Some(total) < usual.other), None),
        }
    }
}

fn windowed_tables(job: &Job) -> impl Iterator<Item = &String> {
    job.pin.tables.keys().filter(|table| !job.pin.versions.contains_key(*table))
}

/// An earlier result, with the boxes that it may lack though its pin does not say so.
pub type Baseline = (Job, BTreeSet<NodeId>);

/// The highest count among the earlier results.
#[derive(Clone, Copy)]
pub struct Usual {
    pub alike: Option<u64>,
    /// Of those with other SQL or lookup tables, or of later windows. A fall from it may be their doing, so the share is unknown if it is the highest.
    pub other: Option<u64>,
    /// So much may only have moved to another key.
    pub moved: Option<u64>,
}

impl Usual {
    /// An empty cell counts as 0, and says nothing of what is due.
    pub fn stated(expected: u64) -> Option<Self> {
        (expected > 0).then_some(Self { alike: Some(expected), other: None, moved: None })
    }
}

/// How much the earlier results can tell of this one. They say nothing about a box that they lacked too. Most comes first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Encode, Decode)]
#[cbor(index_only)]
pub enum Evidence {
    /// Every source has vouched for it, so it lacks nothing that no comparison shows.
    #[n(0)]
    Vouched,
    /// Each box that it may lack was whole in one of them.
    #[n(1)]
    Comparable,
    /// Some box was whole in none but has delivered files, or all lacked windows. A fall in a count is real, and a level count proves nothing.
    #[n(2)]
    LowerBound,
    #[n(3)]
    None,
}

impl Evidence {
    pub fn of(job: &Job, given_up: &BTreeSet<NodeId>, earlier: &[&Baseline]) -> Self {
        let was_ever_without = |boxes: fn(&Job) -> BTreeSet<NodeId>| {
            let earlier = Vec::from_iter(earlier.iter().map(|(it, given_up)| &boxes(it) | given_up));
            (&boxes(job) | given_up).iter().all(|node| earlier.iter().any(|short| !short.contains(node)))
        };
        let had_all_windows = !may_lack_windows(job) || earlier.iter().any(|(it, _)| !may_lack_windows(it));
        if job.since_pin.has_withdrawn_input {
            Self::None
        } else if !job.is_provisional() && given_up.is_empty() {
            Self::Vouched
        } else if was_ever_without(doubtful_boxes) && had_all_windows && job.pin.gaps.sourceless.is_empty() {
            Self::Comparable
        } else if was_ever_without(short_boxes) {
            Self::LowerBound
        } else {
            Self::None
        }
    }

    /// If a higher count may have been overlooked, a level one proves nothing.
    pub fn unless_partial(self, is_partial: bool) -> Self {
        if is_partial && self < Self::LowerBound { Self::LowerBound } else { self }
    }

    /// Each earlier result comes as whether its keys could be counted. Other SQL may lack the columns.
    pub fn unless_uncounted(self, alike: &[bool], others: &[bool]) -> Self {
        let is_blind = alike.is_empty() && !others.is_empty() && !others.contains(&true);
        if is_blind || alike.contains(&false) { Self::None } else { self.unless_partial(others.contains(&false)) }
    }

    /// For a result that says itself what is due.
    pub fn of_stated(job: &Job) -> Self {
        if job.since_pin.has_withdrawn_input { Self::None } else { Self::Vouched }
    }

    /// To a hundredth of a percent, rounded up.
    pub fn share(self, count: u64, Usual { alike, other, moved }: Usual) -> Option<f64> {
        let fall = alike.unwrap_or(0).saturating_sub(count);
        let usual = alike.filter(|&usual| usual > 0).map(u128::from);
        let share = usual.map(|usual| (usual.saturating_sub(count.into()) * 10_000).div_ceil(usual) as f64 / 1e4);
        match self {
            Self::None => None,
            // A level count may hide a loss behind a gain.
            _ if Some(fall) <= moved && (fall > 0 || self != Self::Vouched) => None,
            Self::Vouched if Some(count) >= other => share.or(Some(0.0)),
            Self::Comparable if Some(count) >= other => share,
            // The fall since a change may be only a part of what is missing.
            _ if count > 0 && other > alike => None,
            _ => share.filter(|&it| it > 0.0),
        }
    }
}

/// A result that it read as provisional may lack windows in its turn.
fn may_lack_windows(job: &Job) -> bool {
    !job.pin.gaps.expired.is_empty() || !job.pin.gaps.results.is_empty()
}

pub(crate) fn doubtful_boxes(job: &Job) -> BTreeSet<NodeId> {
    &job.pin.gaps.missing_boxes | &short_boxes(job)
}

/// The boxes whose rows a job is known to lack: not one that has delivered files, and only owes a receipt for them.
fn short_boxes(job: &Job) -> BTreeSet<NodeId> {
    let gaps = &job.pin.gaps;
    let sources = gaps.shortfalls.iter().flat_map(|it| &it.sources);
    // What else a box lacks may be among the shortfalls that were cut off.
    let lists_all = !gaps.leaves_out_files() && !gaps.is_cut();
    let (delivering, short): (Vec<_>, Vec<_>) =
        sources.partition(|(_, it)| it.unnamed_files > 0 && it.awaited_files == 0 && lists_all);
    let delivering: BTreeSet<_> = delivering.into_iter().filter_map(|(_, it)| it.via).collect();
    let short = short
        .into_iter()
        .map(|(_, it)| it.via.unwrap_or(xorcast_input::NO_BOX))
        .chain(gaps.refused_files.iter().map(|it| it.node));
    gaps.missing_boxes.difference(&delivering).copied().chain(short).collect()
}

#[cfg(test)]
mod tests {
    use crate::{JobState, ResultGaps, Running};
    use xorcast_model::Window;

    use super::*;

    fn roll_up(lacks_a_window: bool) -> Baseline {
        let mut job = Job {
            id: String::new(),
            sql: String::new(),
            windows: Default::default(),
            format: Default::default(),
            schedule: None,
            submitted: Default::default(),
            pin: Default::default(),
            attempt: 1,
            revision: 1,
            engine: 0,
            options: Default::default(),
            state: JobState::Running(Running { since_unix_ms: 0 }),
            since_pin: Default::default(),
        };
        let gaps = ResultGaps { missing: [Window::EARLIEST].into(), ..ResultGaps::default() };
        job.pin.gaps.results.extend(lacks_a_window.then(|| ("results.load".into(), gaps)));
        (job, BTreeSet::new())
    }

    #[test]
    fn a_roll_up_that_lacks_windows_is_judged_only_by_a_whole_one() {
        let ((job, given_up), usual) = (roll_up(true), Usual { alike: Some(300), other: None, moved: None });
        let share = |is_short, count| Evidence::of(&job, &given_up, &[&roll_up(is_short)]).share(count, usual);
        assert_eq!([share(true, 300), share(true, 150), share(false, 300)], [None, Some(0.5), Some(0.0)]);
    }

    #[test]
    fn a_fall_since_a_change_is_no_share_while_the_count_was_higher_before_it() {
        let share = |count, other| Evidence::Vouched.share(count, Usual { alike: Some(25), other, moved: None });
        assert_eq!([share(24, Some(50)), share(24, Some(25)), share(0, Some(50))], [None, Some(0.04), Some(1.0)]);
    }

    #[test]
    fn no_box_counts_as_delivering_once_the_shortfalls_are_cut() {
        let short_among = |boxes: u16| {
            let owing = |node| {
                let shortfall = xorcast_input::Shortfall { via: Some(node), unnamed_files: 1, ..Default::default() };
                (xorcast_input::Source::new(node, ""), shortfall)
            };
            let (mut job, shortfalls) = (roll_up(false).0, (0..boxes).map(NodeId).map(owing).collect());
            job.pin.gaps.add("t", Window::EARLIEST, xorcast_input::Wholeness { shortfalls, ..Default::default() });
            short_boxes(&job).len()
        };
        assert_eq!([999, 1_200].map(short_among), [0, 1_200]);
    }
}
