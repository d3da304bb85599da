//! What a receiver must be told. A sender first reads what the receiver holds, and overrules only what is older. So senders
//! need not know of each other: a new leader repeats nothing, and the grid undoes nothing that an island has said.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::{SegmentId, Window};

use crate::sentry::Verdict;
use crate::{Board, Figures, Level, Sentry, Subject, Topic, Version, Warning};

/// An alert is in the log within so long of the time that it bears.
const DEFINING_MS_MAX: i64 = 10_000;
const SKEW_S_MAX: i64 = 60;

/// All that one box knows of warnings.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub board: Board,
    pub sentries: BTreeMap<String, Sentry>,
    pub place: Place,
    pub unix_ms: i64,
}

/// Where the box that judges stands.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Place {
    /// Its segment, if it is the first box of an island. Otherwise it leads.
    pub island: Option<SegmentId>,
    /// It gets no readings from these.
    pub away: BTreeSet<SegmentId>,
    /// An island knows the alerts as they were then.
    pub log_heard_unix_ms: i64,
}

/// A word to a receiver, or one that it holds.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Notice {
    #[n(0)]
    pub topic: Topic,
    #[n(1)]
    pub is_firing: bool,
    /// Names the result that raised it. A word that comes late therefore cannot end the key's next warning.
    #[n(2)]
    pub since: String,
    #[n(3)]
    pub version: Version,
    #[n(4)]
    pub figures: Figures,
    /// Why newer results neither confirm nor clear it.
    #[n(5)]
    pub unknown: Option<String>,
}

impl Notice {
    pub(crate) fn ended(&self, version: Version) -> Self {
        Self { is_firing: false, version, unknown: None, ..self.clone() }
    }
}

impl Place {
    /// Whether a fresh result here shows that the grid, or the island of that segment, is no longer stale.
    pub(crate) fn answers_for(&self, island: Option<SegmentId>) -> bool {
        island == self.island || island.is_some_and(|it| !self.away.contains(&it))
    }

    /// How a version that another box has given counts here. Both of these would else overrule every result to come:
    /// a life of the alert that a restore or a forced recovery has lost, and a word by a clock that was ahead.
    pub(crate) fn reckon(
        &self,
        mut version: Version,
        subject: &Subject,
        is_firing: bool,
        sentry: &Sentry,
        now_unix_ms: i64,
    ) -> Version {
        // The log would know any other later life.
        if self.island.is_none() || version.defined_unix_ms < self.log_heard_unix_ms - DEFINING_MS_MAX {
            version.defined_unix_ms = version.defined_unix_ms.min(sentry.terms.defined_unix_ms);
        }
        let newest = sentry.version().map(|it| it.window);
        let known_unix_s = sentry.overdue(now_unix_ms).max(newest).map_or(0, |it| it.start_unix_s);
        // A live result is of a window that has closed.
        let length_s = if version.is_live() { sentry.terms.window_s.into() } else { 0 };
        let is_ahead = version.window.start_unix_s > known_unix_s.max(now_unix_ms / 1000 + SKEW_S_MAX - length_s);
        let instead = match subject {
            // A committed result went by the log's clock, so it is this box that is behind.
            Subject::Key(_) if !version.is_live() => None,
            // An island's warning stands until the leader's newest result clears it.
            Subject::Key(_) if is_firing => newest.filter(|_| self.island.is_none()),
            _ => Some(Window { start_unix_s: 0 }),
        };
        instead.filter(|_| is_ahead).map_or(version, |it| Version::before(version.defined_unix_ms, it))
    }
}

impl View {
    /// Why the newest result neither confirms nor clears this warning.
    pub fn doubt(&self, topic @ Topic { alert, subject }: &Topic) -> Option<String> {
        if self.is_orphan(topic) {
            return Some("its alert was lost in a forced recovery: set that again, or dismiss the warning".into());
        }
        let (Subject::Key(key), Some(sentry)) = (subject, self.sentries.get(alert)) else { return None };
        if let Verdict::Unknown(reason) = sentry.verdict(key, None, self.unix_ms) { Some(reason) } else { None }
    }

    pub(crate) fn is_pending(&self, topic: &Topic) -> bool {
        self.sentries.get(&topic.alert).is_none_or(Sentry::is_pending) && !self.is_orphan(topic)
    }

    fn is_orphan(&self, topic: &Topic) -> bool {
        self.board.warning(topic).is_some_and(|it| it.is_orphan)
    }

    /// For a receiver that holds these. In this order.
    pub(crate) fn notices(&self, held: &[Notice]) -> Vec<Notice> {
        let mut by_topic = BTreeMap::<_, Vec<_>>::from_iter(self.board.warnings().map(|it| (it.0, Vec::new())));
        held.iter().for_each(|it| by_topic.entry(&it.topic).or_default().push(it));
        let mut notices = Vec::new();
        for (topic, held) in by_topic {
            let cleared = self.cleared(topic);
            let (ended, firing): (Vec<&Notice>, Vec<_>) =
                held.iter().filter(|it| it.is_firing).partition(|it| Some(it.version) < cleared);
            notices.extend(ended.iter().filter_map(|it| Some(it.ended(cleared?))));
            let Some(Warning { since, version, figures, grounded, .. }) = self.board.warning(topic) else { continue };
            // An island may have the warning from the log. Its reason would then take turns with the leader's.
            let has_reason = !self.is_pending(topic) && (self.place.island.is_none() || version.is_live());
            let unknown = self.doubt(topic).filter(|_| !self.is_pending(topic));
            // During a cut, a result without readings of the key must not outrun the judge that has them.
            let is_cut_off = !self.place.away.is_empty() && matches!(topic.subject, Subject::Key(_));
            let told = firing.iter().map(|it| &it.version).filter(|&it| it <= version);
            let held_back = told.chain(grounded).fold(since, Ord::max);
            // A merge can leave a warning that began before an all-clear. At that version it would pass for ended.
            let version = if is_cut_off && Some(*held_back) > cleared { held_back } else { version };
            let notice = |since| Notice {
                topic: topic.clone(),
                is_firing: true,
                since,
                version: *version,
                figures: figures.clone(),
                unknown: unknown.clone(),
            };
            if let Some(first) = firing.iter().min_by_key(|it| &it.since) {
                let is_news =
                    first.version < *version || (first.version == *version && has_reason && first.unknown != unknown);
                notices.extend(is_news.then(|| notice(first.since.clone())));
                // Two senders have raised it at once. One that is behind cannot tell that from the key's next warning.
                let repeats = firing.iter().filter(|it| it.since != first.since && it.version <= *version);
                let unknown = Some(format!("this is no all-clear: it goes on as the warning since {}", first.since));
                notices.extend(repeats.map(|it| Notice { unknown: unknown.clone(), ..it.ended(*version) }));
            } else {
                let last_end = held.iter().filter(|it| !it.is_firing).map(|it| it.version).max();
                // A lone box that is cut off goes on finding itself stale. Once the grid has denied that, it stays denied.
                let is_denied =
                    matches!(topic.subject, Subject::Stale(Some(_))) && last_end.is_some_and(|it| !it.is_live());
                let raised =
                    [Some(*since), grounded.filter(|_| !is_denied)].into_iter().find(|&it| it > last_end).flatten();
                notices.extend(raised.map(|it| notice(it.name())));
            }
        }
        notices
    }

    /// The warnings among these that the log has lost. It has each of a leader's before any receiver does. An island's are its own
    /// while there may be one.
    pub(crate) fn strays(&self, held: &[Notice]) -> Board {
        let is_stray = |Notice { topic, is_firing, version, .. }: &&Notice| {
            *is_firing
                && self.place.island.is_none()
                && matches!(topic.subject, Subject::Key(_))
                && self.sentries.contains_key(&topic.alert)
                && (!version.is_live() || self.place.away.is_empty())
                && (0..=self.unix_ms / 1000).contains(&version.window.start_unix_s)
                && self.board.warning(topic).is_none()
                && Some(*version) > self.cleared(topic)
        };
        let level = |Notice { topic, since, version, figures, .. }: &Notice| {
            let window = since.split('.').next().and_then(|it| it.parse().ok()).unwrap_or(version.window);
            let since = Version::before(version.defined_unix_ms, window).min(*version);
            let warning = Warning { is_orphan: true, ..Warning::new(since, *version, figures.clone()) };
            (topic.clone(), Level { warning: Some(warning), cleared: None })
        };
        Board { levels: held.iter().filter(is_stray).map(level).collect() }
    }

    /// The newest result that shows it to be clear. Another box may have raised it, so the board need not have it.
    fn cleared(&self, topic: &Topic) -> Option<Version> {
        let level = self.board.levels.get(topic);
        let sentry = self.sentries.get(&topic.alert).filter(|_| level.is_none_or(|it| it.warning.is_none()));
        let found = sentry.and_then(|sentry| match &topic.subject {
            Subject::Key(key) => {
                if let Verdict::Clear(version) = sentry.verdict(key, None, self.unix_ms) {
                    Some(version)
                } else {
                    None
                }
            }
            Subject::Stale(island) => sentry.fresh(self.unix_ms).filter(|_| self.place.answers_for(*island)),
        });
        found.max(level.and_then(|it| it.cleared))
    }
}
