//! An alert's newest finding, and whether that is stale.

use std::sync::Arc;

use xorcast_model::Window;

use crate::{Figures, Finding, Sight, Version};

/// What an operator has said of an alert.
#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    pub key: String,
    /// The column that says whether a row fires. Without one, all do.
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
    newest: Option<Arc<Finding>>,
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
        Self { terms, is_excused: false, newest: None, sighted: None, presumed, failure: None }
    }

    /// One that is older than the last changes nothing.
    pub fn see(&mut self, mut finding: Finding) {
        finding.note_empty_witness();
        if Some(finding.version) >= self.version() {
            self.sighted = self.sighted.max(matches!(finding.sight, Sight::Through(_)).then_some(finding.version));
            match &finding.sight {
                Sight::Pending => {}
                Sight::Blind(reason) => self.failure = Some(reason.clone()),
                Sight::Through(_) => self.failure = None,
            }
            self.newest = Some(Arc::new(finding));
        }
    }

    pub fn fail(&mut self, reason: String) {
        self.failure = Some(reason);
    }

    pub fn version(&self) -> Option<Version> {
        self.newest.as_ref().map(|it| it.version)
    }

    /// What keeps it from judging.
    pub fn trouble(&self) -> Option<&String> {
        self.failure.as_ref()
    }

    /// Whether the newest finding has yet to say of any key that it is clear.
    pub fn is_pending(&self) -> bool {
        self.newest.as_ref().is_none_or(|it| it.sight == Sight::Pending)
    }

    /// The keys that neither fire nor are known to be clear, each with the reason.
    pub fn unknown_keys(&self, now_unix_ms: i64) -> impl Iterator<Item = (&String, String)> {
        self.newest.iter().flat_map(|it| it.keys()).filter_map(move |key| match self.verdict(key, now_unix_ms) {
            Verdict::Unknown(reason) => Some((key, reason)),
            _ => None,
        })
    }

    /// The first window whose result is overdue.
    pub fn overdue(&self, now_unix_ms: i64) -> Option<Window> {
        let last = self.sighted.map_or(self.presumed, |it| it.window.max(self.presumed));
        let next = Window { start_unix_s: last.start_unix_s.saturating_add(self.terms.window_s.into()) };
        (self.is_stale(last, now_unix_ms) && !self.is_excused).then_some(next)
    }

    /// The finding that shows that the alert is not stale.
    pub(crate) fn fresh(&self, now_unix_ms: i64) -> Option<Version> {
        self.sighted.filter(|it| !self.is_stale(it.window, now_unix_ms))
    }

    /// Whether the newest finding may rest on readings of the key, and not on its history alone.
    pub(crate) fn is_grounded(&self, key: &str) -> bool {
        self.newest.as_ref().is_some_and(|it| matches!(it.sight, Sight::Blind(_)) || it.has_readings_of(key))
    }

    pub(crate) fn candidates(&self) -> impl Iterator<Item = &String> {
        self.newest.iter().flat_map(|it| it.firing.keys())
    }

    pub(crate) fn verdict(&self, key: &str, now_unix_ms: i64) -> Verdict<'_> {
        let Some(finding) = &self.newest else { return Verdict::Unknown("the alert has no result in reach".into()) };
        let (version, figures) = (finding.version, finding.firing.get(key));
        let is_stale = self.is_stale(version.window, now_unix_ms);
        match figures {
            // To an island, every feeder that lies elsewhere looks dead.
            Some(_) if version.is_live() && !finding.has_readings_of(key) => {
                Verdict::Unknown("none of its readings are in reach".into())
            }
            Some(figures) if !(is_stale && finding.is_revision) => Verdict::Firing(version, figures),
            _ if is_stale => Verdict::Unknown(format!("the newest result, of {}, is stale", version.window)),
            _ => finding.doubt(key, self.terms.missing_max).map_or(Verdict::Clear(version), Verdict::Unknown),
        }
    }

    fn is_stale(&self, window: Window, now_unix_ms: i64) -> bool {
        now_unix_ms.saturating_sub(window.close_unix_ms(self.terms.window_s)) > self.terms.stale_after_ms
    }
}
