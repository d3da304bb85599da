//! An alert's newest finding, and whether that is stale.

use std::collections::BTreeSet;
use std::sync::Arc;

use xorcast_model::{SegmentId, Window};

use crate::{Figures, Finding, Judgement, Sight, Version, Warning};

/// What an operator has said of an alert.
#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    pub key: String,
    /// The column that says whether a row fires. Without one all do, and no key is ever cleared.
    pub when: Option<String>,
    /// The share of its readings that a key may lack, and still be cleared.
    pub missing_max: f64,
    pub window_s: u32,
    /// A result is stale this long after its window's close.
    pub stale_after_ms: i64,
    pub defined_unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Sentry {
    pub terms: Terms,
    /// Its box has only just taken over, so nothing is overdue yet.
    pub is_excused: bool,
    /// Why its box cannot tell which window has closed last. The alert then counts as stale.
    pub clock_doubt: Option<String>,
    newest: Option<Arc<Finding>>,
    /// The newest that is not pending. Its unknown keys stand until the next is judged.
    judged: Option<Arc<Finding>>,
    /// The newest finding that could see its window.
    sighted: Option<Version>,
    /// Stands for that one's window until there is one.
    presumed: Window,
    /// Why the last result gave no finding, or a blind one.
    failure: Option<String>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict<'a> {
    Firing(Version, &'a Figures),
    Clear(Version),
    Unknown(String),
}

impl Sentry {
    /// Results are owed after `presumed`.
    pub fn new(terms: Terms, presumed: Window) -> Self {
        let (newest, judged, sighted, failure, clock_doubt) = Default::default();
        Self { terms, is_excused: false, clock_doubt, newest, judged, sighted, presumed, failure }
    }

    /// One that is older than the last changes nothing.
    pub fn see(&mut self, mut finding: Finding) {
        if Some(finding.version) < self.version() {
            return;
        }
        if let Sight::Judged(Judgement { blind, .. }) = &finding.sight {
            self.failure.clone_from(blind);
            self.sighted = self.sighted.max(blind.is_none().then_some(finding.version));
        }
        self.judged.iter().for_each(|last| finding.miss_keys_of(last));
        self.newest = Some(Arc::new(finding));
        if !self.is_pending() {
            self.judged.clone_from(&self.newest);
        }
    }

    /// Whether keys may have gone from the judged result with their readings.
    pub fn may_lack_keys(&self) -> Option<bool> {
        Some(self.judged.as_ref()?.judgement()?.why_keys_may_lack().is_some())
    }

    /// Takes in the keys of an earlier result, which another box has judged.
    pub fn recall(&mut self, earlier: &Finding) {
        self.judged.iter_mut().for_each(|it| Arc::make_mut(it).miss_keys_of(earlier));
    }

    pub fn fail(&mut self, reason: String) {
        self.failure = Some(reason);
    }

    pub fn version(&self) -> Option<Version> {
        self.newest.as_ref().map(|it| it.version)
    }

    /// That of the newest result whose keys have all been judged.
    pub fn judged_window(&self) -> Option<Window> {
        self.judged.as_ref().map(|it| it.version.window)
    }

    /// What keeps it from judging.
    pub fn trouble(&self) -> Option<&String> {
        self.clock_doubt.as_ref().or(self.failure.as_ref())
    }

    /// Whether the newest finding has yet to say of any key that it is clear.
    pub fn is_pending(&self) -> bool {
        self.newest.as_ref().is_none_or(|it| it.sight == Sight::Pending)
    }

    /// The keys that neither fire nor are known to be clear in the [judged window](Self::judged_window), each with the reason.
    pub fn unknown_keys(&self, now_unix_ms: i64) -> impl Iterator<Item = (&String, String)> {
        self.judged.iter().flat_map(move |finding| {
            let judged = finding.judgement().into_iter().flat_map(|it| it.clear.iter().chain(it.doubts.keys()));
            let keys = BTreeSet::from_iter(judged.chain(finding.firing.keys()));
            keys.into_iter().filter_map(move |key| match self.verdict_by(finding, key, None, now_unix_ms) {
                Verdict::Unknown(reason) => Some((key, reason)),
                _ => None,
            })
        })
    }

    /// The first window whose result is overdue.
    pub fn overdue(&self, now_unix_ms: i64) -> Option<Window> {
        let last = self.sighted.map_or(self.presumed, |it| it.window.max(self.presumed));
        let next = Window { start_unix_s: last.start_unix_s.saturating_add(self.terms.window_s.into()) };
        ((self.is_stale(last, now_unix_ms) || self.clock_doubt.is_some()) && !self.is_excused).then_some(next)
    }

    /// The finding that shows that the alert is not stale.
    pub(crate) fn fresh(&self, now_unix_ms: i64) -> Option<Version> {
        self.sighted.filter(|it| !self.is_stale(it.window, now_unix_ms) && self.clock_doubt.is_none())
    }

    /// Whether the newest finding may rest on readings of the key, and not on its history alone.
    pub(crate) fn is_grounded(&self, key: &str) -> bool {
        self.newest.as_ref().is_some_and(|it| it.sight != Sight::Pending && it.has_readings_of(key) != Some(false))
    }

    /// By the newest finding, once that has been judged.
    pub(crate) fn unread(&self) -> Option<&BTreeSet<SegmentId>> {
        Some(&self.newest.as_ref()?.judgement()?.wholly_unread)
    }

    pub(crate) fn candidates(&self) -> impl Iterator<Item = &String> {
        self.newest.iter().flat_map(|it| it.firing.keys())
    }

    pub(crate) fn verdict(&self, key: &str, warning: Option<&Warning>, now_unix_ms: i64) -> Verdict<'_> {
        let no_result = || Verdict::Unknown("the alert has no result in reach".into());
        self.newest.as_ref().map_or_else(no_result, |it| self.verdict_by(it, key, warning, now_unix_ms))
    }

    fn verdict_by<'a>(
        &self,
        finding: &'a Finding,
        key: &str,
        warning: Option<&Warning>,
        now_unix_ms: i64,
    ) -> Verdict<'a> {
        let version = finding.version;
        match finding.firing.get(key) {
            // To an island, every feeder that lies elsewhere looks dead.
            Some(_) if version.is_live() && finding.has_readings_of(key) != Some(true) => {
                Verdict::Unknown("none of its readings are in reach".into())
            }
            Some(figures) => Verdict::Firing(version, figures),
            None if self.clock_doubt.is_some() => {
                Verdict::Unknown("the box that judges is not sure of the time".into())
            }
            None if self.is_stale(version.window, now_unix_ms) => {
                Verdict::Unknown(format!("the newest result, of {}, is stale", version.window))
            }
            None => match finding.doubt(key) {
                None => Verdict::Clear(version),
                Some(reason) => warning
                    .and_then(|it| self.excuse(finding, key, it))
                    .map_or(Verdict::Unknown(reason), Verdict::Clear),
            },
        }
    }

    /// The all-clear of a key that lacks readings during a cut. No count shows that the other side has none of them. So it
    /// overrules only the windows in which this side saw the key fire, and leaves the other a window to say that it still does.
    fn excuse(&self, finding: &Finding, key: &str, warning: &Warning) -> Option<Version> {
        let next = Window { start_unix_s: warning.version.window.start_unix_s + i64::from(self.terms.window_s) };
        let Version { defined_unix_ms, window, gathered_unix_ms, .. } = finding.version;
        (window > next && finding.judgement()?.excuses(key, &warning.unread))
            .then(|| Version { gathered_unix_ms: gathered_unix_ms.min(1), ..Version::before(defined_unix_ms, next) })
    }

    fn is_stale(&self, window: Window, now_unix_ms: i64) -> bool {
        now_unix_ms.saturating_sub(window.close_unix_ms(self.terms.window_s)) > self.terms.stale_after_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_without_a_row_is_unknown_until_a_result_lacks_no_readings() {
        let (key, when) = ("k".into(), Some("over".into()));
        let terms = Terms { key, when, missing_max: 0.0, window_s: 1, stale_after_ms: 9_000, defined_unix_ms: 0 };
        let mut sentry = Sentry::new(terms.clone(), Window::EARLIEST);
        let results = [(1, "ab", false), (2, "a", true), (3, "a", true), (4, "a", false)];
        let unknown = results.map(|(start_unix_s, keys, may_lack_keys)| {
            let finding = Finding::read(Version::before(0, Window { start_unix_s }), b"k,over\n", &terms).unwrap();
            let clear = keys.chars().map(String::from).collect();
            let sight = Sight::Judged(Judgement { clear, may_lack_keys, ..Judgement::default() });
            sentry.see(Finding { sight, ..finding });
            String::from_iter(sentry.unknown_keys(0).map(|it| &it.0[..]))
        });
        assert_eq!(unknown, ["", "b", "b", ""]);
    }
}
