//! What a receiver must be told. A sender first reads what the receiver holds, and overrules only what is older. So senders
//! need not know of each other: a new leader repeats nothing, and the grid undoes nothing that an island has said.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, Moment, SegmentId};

use crate::sentry::Verdict;
use crate::{Board, Figures, Sentry, Subject, Told, Topic, Version, Warning};

/// All that one box knows of warnings.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub board: Board,
    pub sentries: BTreeMap<String, Sentry>,
    pub place: Place,
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Place {
    /// The box leads, and gets no readings from these segments.
    Leader(BTreeSet<SegmentId>),
    /// It is the first of an island, and on this segment.
    Island(SegmentId),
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
    fn ended(&self, version: Version) -> Self {
        Self { is_firing: false, version, unknown: None, ..self.clone() }
    }
}

impl View {
    /// Why the newest result neither confirms nor clears this warning.
    pub fn doubt(&self, Topic { alert, subject }: &Topic) -> Option<String> {
        let (Subject::Key(key), Some(sentry)) = (subject, self.sentries.get(alert)) else { return None };
        if let Verdict::Unknown(reason) = sentry.verdict(key, self.unix_ms) { Some(reason) } else { None }
    }

    /// For a receiver that holds these. In this order.
    pub fn notices(&self, held: &[Notice]) -> Vec<Notice> {
        let mut by_topic = BTreeMap::<_, Vec<_>>::from_iter(self.board.warnings().map(|it| (it.0, Vec::new())));
        held.iter().for_each(|it| by_topic.entry(&it.topic).or_default().push(it));
        let mut notices = Vec::new();
        for (topic, held) in by_topic {
            let (cleared, warning) = (self.cleared(topic), self.own_warning(topic));
            let (ended, firing): (Vec<&Notice>, Vec<_>) =
                held.iter().filter(|it| it.is_firing).partition(|it| Some(it.version) < cleared);
            notices.extend(ended.iter().filter_map(|it| Some(it.ended(cleared?))));
            let Some(Warning { since, version, figures, grounded, .. }) = warning else { continue };
            let is_pending = self.sentries.get(&topic.alert).is_none_or(Sentry::is_pending);
            let notice = |since, unknown| Notice {
                topic: topic.clone(),
                is_firing: true,
                since,
                version: *version,
                figures: figures.clone(),
                unknown,
            };
            let unknown = self.doubt(topic).filter(|_| !is_pending);
            let is_news = |it: &&&Notice| {
                it.version < *version || (it.version == *version && !is_pending && it.unknown != unknown)
            };
            notices.extend(firing.iter().filter(is_news).map(|it| notice(it.since.clone(), unknown.clone())));
            let last_end = held.iter().filter(|it| !it.is_firing).map(|it| it.version).max();
            let raised = [Some(*since), *grounded].into_iter().find(|&it| it > last_end).flatten();
            notices.extend(raised.filter(|_| firing.is_empty()).map(|it| notice(it.name(), unknown)));
        }
        notices
    }

    /// What an island has from the log may have been cleared since, so it speaks only of what it finds itself.
    fn own_warning(&self, topic: &Topic) -> Option<&Warning> {
        let is_own = match (&self.place, &topic.subject) {
            (Place::Leader(_), _) => true,
            (Place::Island(segment), Subject::Stale(island)) => *island == Some(*segment),
            (Place::Island(_), Subject::Key(key)) => {
                matches!(self.sentries.get(&topic.alert)?.verdict(key, self.unix_ms), Verdict::Firing(..))
                    || self.board.levels.get(topic)?.warning.as_ref()?.version.is_live()
            }
        };
        self.board.levels.get(topic)?.warning.as_ref().filter(|_| is_own)
    }

    /// An island may have ended this by the live result of any window that has closed. No earlier result may undo that.
    fn latest_end(&self, Notice { topic, version, .. }: &Notice) -> Option<Version> {
        let (terms, warning) = (&self.sentries.get(&topic.alert)?.terms, self.own_warning(topic)?);
        let closed = Version::before(terms.defined_unix_ms, Moment::new(self.unix_ms, terms.window_s).closed);
        (matches!(topic.subject, Subject::Key(_)) && warning.since <= *version).then_some(closed)
    }

    /// The newest result that shows it to be clear. Another box may have raised it, so the board need not have it.
    fn cleared(&self, topic: &Topic) -> Option<Version> {
        let level = self.board.levels.get(topic);
        let sentry = self.sentries.get(&topic.alert).filter(|_| level.is_none_or(|it| it.warning.is_none()));
        let found = sentry.and_then(|sentry| match (&topic.subject, &self.place) {
            (Subject::Key(key), _) => {
                if let Verdict::Clear(version) = sentry.verdict(key, self.unix_ms) {
                    Some(version)
                } else {
                    None
                }
            }
            (Subject::Stale(Some(island)), Place::Leader(away)) if away.contains(island) => None,
            (Subject::Stale(island), Place::Island(own)) if *island != Some(*own) => None,
            (Subject::Stale(_), _) => sentry.fresh(self.unix_ms),
        });
        found.max(level.and_then(|it| it.cleared))
    }
}

/// For a receiver that forgets what has ended. A warning that has gone from it was cleared by a box that knew better.
#[derive(Default)]
pub struct Recollection {
    /// When the receiver started. It forgets everything then.
    life: u32,
    last: BTreeMap<Topic, Notice>,
}

impl Recollection {
    /// Adds the warnings that have ended to those that are `firing`.
    pub fn complete(&mut self, life: &str, mut firing: Vec<Notice>, view: &View) -> Vec<Notice> {
        let life = u32::from_le_bytes(*Digest::of(life.as_bytes()).0.first_chunk().expect("a digest is longer"));
        if self.life != life {
            *self = Self { life, last: BTreeMap::new() };
        }
        // An earlier leader has seen these there.
        for (topic, &Warning { since, .. }) in view.board.warnings().filter(|it| it.1.told.contains(&life)) {
            let (topic, figures) = (topic.clone(), Figures::new());
            let notice = Notice { topic, is_firing: true, since: since.name(), version: since, figures, unknown: None };
            self.last.entry(notice.topic.clone()).or_insert(notice);
        }
        let present = BTreeSet::from_iter(firing.iter().map(|it| it.topic.clone()));
        self.last.retain(|topic, _| !present.contains(topic) && view.own_warning(topic).is_some());
        for last in self.last.values_mut().filter(|it| it.is_firing) {
            *last = last.ended(view.latest_end(last).map_or(last.version, |it| it.max(last.version)));
        }
        let gone = Vec::from_iter(self.last.values().cloned());
        self.note(&firing);
        firing.extend(gone);
        firing
    }

    /// After a visit by this view. It is for the log, so that the next leader knows what has gone.
    pub fn told(&self, view: &View) -> Told {
        let untold = view.board.warnings().filter(|it| !it.1.told.contains(&self.life) && self.last.contains_key(it.0));
        Told { life: self.life, warnings: untold.map(|(topic, it)| (topic.clone(), it.since)).collect() }
    }

    /// The receiver has taken these.
    pub fn note(&mut self, notices: &[Notice]) {
        self.last.extend(notices.iter().map(|it| (it.topic.clone(), it.clone())));
    }
}
