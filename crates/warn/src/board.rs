//! What is firing, and what has lately been cleared. A stored format.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::{SegmentId, Window, cbor};

use crate::sentry::Verdict;
use crate::{Figures, Place, Sentry, Terms, Version};

/// It is one entry of the log, which takes 256 KiB.
const SEALED_BYTES_MAX: usize = 224 << 10;
/// Of all firing keys, each with [`LEVEL_BYTES`]. So many fit once all else is shed.
pub(crate) const KEYS_BYTES_MAX: usize = 192 << 10;
const LEVEL_BYTES: usize = 8;
pub(crate) const TOLD_LIVES_MAX: usize = 16;
/// A receiver that was away for longer is told that a key is clear only once a result shows it again.
const CLEARED_LAST_S: i64 = 7 * 86_400;
/// A key that has gone may stay in a forecast for as long as that looks back.
const DISMISSED_LAST_S: i64 = 400 * 86_400;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Topic {
    #[n(0)]
    pub alert: String,
    #[n(1)]
    pub subject: Subject,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub enum Subject {
    /// The alert itself cannot be relied on: for the grid, or for the island whose first box is on this segment.
    #[n(0)]
    Stale(#[n(0)] Option<SegmentId>),
    #[n(1)]
    Key(#[n(0)] String),
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Level {
    #[n(0)]
    pub warning: Option<Warning>,
    /// All that was raised before this has ended.
    #[n(1)]
    pub cleared: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Warning {
    #[n(0)]
    pub since: Version,
    /// The last result that had it.
    #[n(1)]
    pub version: Version,
    #[n(2)]
    pub figures: Figures,
    /// The last that had any of the key's readings. Only such a one overrules an island that has cleared it.
    #[n(3)]
    pub grounded: Option<Version>,
    /// The lives of those receivers that have had it and forget what has ended, oldest first.
    #[n(4)]
    pub told: Vec<u32>,
    /// The segments that the last result which had it could not read.
    #[cbor(n(5), default)]
    pub unread: BTreeSet<SegmentId>,
    /// A forced recovery or a restore has ended its history. If the log lacks its alert, no operator has removed that.
    #[cbor(n(6), default)]
    pub is_orphan: bool,
}

/// A receiver has had these warnings, each by its `since`, in this life of its.
pub struct Told {
    pub life: u32,
    pub warnings: Vec<(Topic, Version)>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Board {
    #[n(0)]
    pub levels: BTreeMap<Topic, Level>,
}

impl Terms {
    /// The oldest window whose result is not yet stale.
    pub fn first_fresh(&self, now_unix_ms: i64) -> Window {
        Window::containing((now_unix_ms - self.stale_after_ms - 1).div_euclid(1000), self.window_s)
    }
}

impl Topic {
    /// What its warning takes of [`KEYS_BYTES_MAX`].
    pub(crate) fn bytes(&self) -> usize {
        if let Subject::Key(key) = &self.subject { key.len() + LEVEL_BYTES } else { 0 }
    }
}

impl Warning {
    pub(crate) fn new(since: Version, version: Version, figures: Figures) -> Self {
        Self { since, version, figures, grounded: None, told: Vec::new(), unread: BTreeSet::new(), is_orphan: false }
    }

    /// The next alert of its name takes it over, even if that was set anew.
    fn adopt(&mut self, defined_unix_ms: i64) {
        for it in [&mut self.since, &mut self.version].into_iter().chain(&mut self.grounded) {
            it.defined_unix_ms = defined_unix_ms;
        }
        self.is_orphan = false;
    }
}

impl Level {
    pub(crate) fn version(&self) -> Option<Version> {
        self.warning.as_ref().map(|it| it.version).max(self.cleared)
    }

    /// After a dismissal, only a result with readings of the key raises it again.
    fn raise(&mut self, since: Version, version: Version, figures: &Figures, is_grounded: bool) {
        let is_dismissal = |it: Version| it.is_operators() && it.defined_unix_ms == version.defined_unix_ms;
        let is_dismissed = self.warning.is_none() && self.cleared.is_some_and(is_dismissal);
        if Some(version) > self.version() && (is_grounded || !is_dismissed) {
            let since = if Some(since) > self.cleared { since } else { version };
            let new = Warning::new(since, version, figures.clone());
            self.warning = Some(match self.warning.take() {
                Some(Warning { since, grounded, told, .. }) => Warning { since, grounded, told, ..new },
                None => new,
            });
        }
        if let Some(warning) = self.warning.as_mut().filter(|it| is_grounded && it.version == version) {
            warning.grounded = Some(version);
        }
    }

    /// The key has not gone after all, if a later result has its readings. What stays is an all-clear like any other.
    fn end_dismissal(&mut self, sentry: &Sentry, key: &str) {
        let is_back = |it: &Version| it.is_operators() && sentry.version() > Some(*it) && sentry.is_grounded(key);
        if let Some(Version { defined_unix_ms, window, .. }) = self.cleared.filter(is_back) {
            self.cleared = Some(Version::before(defined_unix_ms, Window { start_unix_s: window.start_unix_s + 1 }));
        }
    }

    fn clear(&mut self, version: Version) {
        if Some(version) > self.version() {
            *self = Self { warning: None, cleared: Some(version) };
        }
    }
}

impl Board {
    pub fn warnings(&self) -> impl Iterator<Item = (&Topic, &Warning)> {
        self.levels.iter().filter_map(|(topic, level)| Some((topic, level.warning.as_ref()?)))
    }

    pub fn warning(&self, topic: &Topic) -> Option<&Warning> {
        self.levels.get(topic)?.warning.as_ref()
    }

    /// Takes in what these, which are all the alerts that there are, have found. To do so again changes nothing.
    pub fn follow(&mut self, sentries: &BTreeMap<String, Sentry>, place: &Place, now_unix_ms: i64) {
        let mut bytes = 0;
        for (Topic { alert, subject }, level) in &mut self.levels {
            if let Some((orphan, sentry)) = level.warning.as_mut().filter(|it| it.is_orphan).zip(sentries.get(alert)) {
                orphan.adopt(sentry.terms.defined_unix_ms);
            }
            let Some(Warning { version, is_orphan, .. }) = level.warning else {
                if let (Some(sentry), Subject::Key(key)) = (sentries.get(alert), subject) {
                    level.end_dismissal(sentry, key);
                }
                continue;
            };
            let defined_unix_ms = sentries.get(alert).map(|it| it.terms.defined_unix_ms);
            let sentry = sentries.get(alert).filter(|_| defined_unix_ms == Some(version.defined_unix_ms));
            match (sentry, subject) {
                (None, _) if is_orphan => {}
                // Another island may have heard the log later.
                (None, _) if place.island.is_some() && defined_unix_ms < Some(version.defined_unix_ms) => {}
                // An operator has removed the alert, or given it another key.
                (None, _) => {
                    level.clear(Version::after(version.defined_unix_ms, Window::containing(now_unix_ms / 1000, 1)))
                }
                (Some(sentry), Subject::Key(key)) => match sentry.verdict(key, level.warning.as_ref(), now_unix_ms) {
                    Verdict::Clear(version) => level.clear(version),
                    _ => bytes += key.len() + LEVEL_BYTES,
                },
                (Some(sentry), Subject::Stale(island)) => {
                    let is_others = *island != place.island && place.answers_for(*island);
                    sentry.fresh(now_unix_ms).filter(|_| is_others).into_iter().for_each(|fresh| level.clear(fresh));
                }
            }
        }
        for (alert, sentry) in sentries {
            let topic = |subject| Topic { alert: alert.clone(), subject };
            let mut is_full = false;
            for key in sentry.candidates() {
                let Verdict::Firing(version, figures) = sentry.verdict(key, None, now_unix_ms) else { continue };
                let topic = topic(Subject::Key(key.clone()));
                if self.levels.get(&topic).is_none_or(|it| it.warning.is_none()) {
                    bytes += key.len() + LEVEL_BYTES;
                    is_full |= bytes > KEYS_BYTES_MAX;
                    if is_full {
                        continue;
                    }
                }
                let level = self.levels.entry(topic).or_default();
                level.raise(version, version, figures, sentry.is_grounded(key));
                if let Some((own, unread)) =
                    level.warning.as_mut().filter(|it| it.version == version).zip(sentry.unread())
                {
                    own.unread.clone_from(unread);
                }
            }
            let stale = topic(Subject::Stale(place.island));
            let says = |reason: String| Figures::from([("reason".into(), reason)]);
            match (sentry.overdue(now_unix_ms), sentry.version().filter(|_| is_full)) {
                (Some(window), _) => {
                    let reason = sentry.trouble().cloned().unwrap_or(format!("window {window} has no result"));
                    // It moves on with the time, so that it overtakes whatever all-clear an earlier box has given.
                    let [since, version] = [window, window.max(sentry.terms.first_fresh(now_unix_ms))]
                        .map(|it| Version::before(sentry.terms.defined_unix_ms, it));
                    self.levels.entry(stale).or_default().raise(since, version, &says(reason), true);
                }
                (None, Some(version)) => {
                    let reason = "too many keys are firing, so some have no warning".into();
                    self.levels.entry(stale).or_default().raise(version, version, &says(reason), true);
                }
                (None, None) => {
                    let level = self.levels.get_mut(&stale).filter(|it| it.warning.is_some());
                    level.zip(sentry.fresh(now_unix_ms)).into_iter().for_each(|(level, fresh)| level.clear(fresh));
                }
            }
        }
        self.levels.retain(|topic, level| {
            let is_recent = |it: Version| {
                let is_present =
                    sentries.get(&topic.alert).is_some_and(|own| own.terms.defined_unix_ms == it.defined_unix_ms);
                let last_s = if it.is_operators() && is_present { DISMISSED_LAST_S } else { CLEARED_LAST_S };
                it.window.start_unix_s > now_unix_ms / 1000 - last_s
            };
            level.warning.is_some() || level.cleared.is_some_and(is_recent)
        });
    }

    /// For the board of a history that a forced recovery has ended.
    pub fn orphan(&mut self) {
        self.levels.values_mut().flat_map(|it| &mut it.warning).for_each(|it| it.is_orphan = true);
    }

    pub fn note(&mut self, Told { life, warnings }: &Told) {
        for (topic, since) in warnings {
            let warning = self.levels.get_mut(topic).and_then(|it| it.warning.as_mut());
            if let Some(Warning { told, .. }) = warning.filter(|it| it.since == *since && !it.told.contains(life)) {
                told.drain(..told.len().saturating_sub(TOLD_LIVES_MAX - 1));
                told.push(*life);
            }
        }
    }

    /// By an operator's word. Only a result that is newer than `version` raises it again.
    pub fn dismiss(&mut self, topic: Topic, version: Version) {
        let level = self.levels.entry(topic).or_default();
        let own = level.version().map(|it| Version::after(it.defined_unix_ms, it.window));
        *level = Level { warning: None, cleared: own.max(Some(version)) };
    }

    /// For the log. If it is too long it sheds the figures, then what would excuse a key during a cut, what results
    /// have cleared, and what operators have.
    pub fn seal(&mut self) -> Vec<u8> {
        let sheddings: [fn(&mut Self); 4] = [
            |board| {
                let keys = board.levels.iter_mut().filter(|it| matches!(it.0.subject, Subject::Key(_)));
                keys.flat_map(|it| &mut it.1.warning).for_each(|it| it.figures.clear());
            },
            |board| board.levels.values_mut().flat_map(|it| &mut it.warning).for_each(|it| it.unread.clear()),
            |board| board.levels.retain(|_, it| it.warning.is_some() || it.cleared.is_some_and(Version::is_operators)),
            |board| board.levels.retain(|_, level| level.warning.is_some()),
        ];
        let mut sealed = cbor::encode_compressed(self);
        for shed in sheddings {
            if sealed.len() > SEALED_BYTES_MAX {
                shed(self);
                sealed = cbor::encode_compressed(self);
            }
        }
        sealed.into()
    }

    pub fn open(sealed: Option<&[u8]>) -> Self {
        sealed.and_then(|it| cbor::decode_compressed(it).ok()).unwrap_or_default()
    }
}
