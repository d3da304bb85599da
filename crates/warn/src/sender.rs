//! Decides what each visit to one receiver reads and writes. The receiver is up to date only once it has been read back.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use crate::recollection::Recollection;
use crate::{Board, Notice, Subject, Told, Topic, Version, View};

/// Mosquitto drops what is over 1,000 messages behind.
pub const TOPICS_PER_VISIT: usize = 500;
/// One miss may be a restart, or another sender's word.
const MISSES_MAX: u8 = 2;
const FAREWELL: &str = "this is no all-clear: the grid no longer sends to this receiver as it was set";

/// What a visit reads.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Scope {
    /// That may be too much for the receiver, so nothing depends on it but to find what other senders have left there.
    #[default]
    #[n(0)]
    All,
    #[n(1)]
    Topics(#[n(0)] BTreeSet<Topic>),
}

/// What a receiver holds.
#[derive(Encode, Decode)]
pub struct Held {
    /// When it started, if it forgets what has ended.
    #[n(0)]
    pub life: Option<String>,
    #[n(1)]
    pub notices: Vec<Notice>,
    /// It may hold more, though not of the topics that were asked for.
    #[cbor(n(2), default)]
    pub is_partial: bool,
}

/// The outcome of reading a receiver.
pub struct Advice {
    /// To be written, in this order.
    pub notices: Vec<Notice>,
    /// For the board.
    pub told: Told,
    pub strays: Board,
}

#[derive(Default)]
pub struct Sender {
    /// Tells this receiver from others at its address, and from what it was before it was set.
    identity: String,
    recollection: Recollection,
    topics: BTreeMap<Topic, Standing>,
    visits: u64,
    /// The last visit has read all that it holds.
    is_read_whole: bool,
    has_failed: bool,
    /// What the present visit is writing.
    under_way: BTreeMap<Topic, Vec<Notice>>,
}

/// How one topic stood at the receiver when it was last read.
#[derive(Default)]
struct Standing {
    visit: u64,
    /// The board's, at that time.
    gist: Gist,
    is_due: bool,
    /// It has yet to be read back.
    written: Vec<Notice>,
    /// How many reads in a row lacked what had been written.
    misses: u8,
}

#[derive(Default, PartialEq)]
struct Gist {
    since: Option<Version>,
    version: Option<Version>,
    unknown: Option<String>,
}

/// Why a topic is to be read. The most urgent comes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Raised,
    Cleared,
    Changed,
    Recheck,
}

impl Held {
    /// For a receiver that has been changed or removed. A warning there must neither stay for ever as if it were
    /// watched, nor pass for cleared. Alertmanager would go on paging, so there it ends.
    /// What only an island has stays while there may be one, since that knows of no other receiver.
    pub fn farewell(self, board: &Board, has_islands: bool) -> Vec<Notice> {
        let (is_firing, unknown) = (self.life.is_none(), Some(FAREWELL.to_owned()));
        let open = self.notices.into_iter().filter(|it| it.is_firing && (it.unknown != unknown || !is_firing));
        let open = open.filter(|it| !has_islands || !it.version.is_live() || board.warning(&it.topic).is_some());
        open.map(|it| Notice { is_firing, unknown: unknown.clone(), ..it }).collect()
    }
}

impl Gist {
    fn of(topic: &Topic, view: &View) -> Self {
        let since = view.board.warning(topic).map(|it| it.since);
        let unknown = since.filter(|_| !view.is_pending(topic)).and_then(|_| view.doubt(topic));
        Self { since, version: view.board.levels.get(topic).and_then(|it| it.version()), unknown }
    }
}

impl Sender {
    pub fn new(identity: String) -> Self {
        Self { identity, ..Self::default() }
    }

    /// The next visit, unless there is nothing to do, and whether the receiver is known to have all.
    pub fn plan(&mut self, view: &View, is_check_due: bool) -> (Option<Scope>, bool) {
        self.recollection.note_cut(view);
        // A full board sheds its all-clears, which must be sent all the same.
        let is_open = |it: &Standing| it.gist.since.is_some() || !it.written.is_empty();
        self.topics.retain(|topic, it| view.board.levels.contains_key(topic) || is_open(it));
        for topic in view.board.levels.keys() {
            self.topics.entry(topic.clone()).or_default();
        }
        let need = |(topic, it): (&Topic, &Standing)| match Gist::of(topic, view) {
            now if now.since.is_some() && now.since != it.gist.since => Some(Need::Raised),
            now if now.since != it.gist.since => Some(Need::Cleared),
            now if now != it.gist || (!it.written.is_empty() && it.misses < MISSES_MAX) => Some(Need::Changed),
            _ => it.is_due.then_some(Need::Recheck),
        };
        let mut due = Vec::from_iter(self.topics.iter().filter_map(|it| Some((need(it)?, it.1.visit, it.0))));
        due.sort_unstable();
        let has_news = due.first().is_some_and(|it| it.0 < Need::Recheck);
        let has_all = self.visits > 0 && !self.has_failed && !has_news && self.lack().is_none();
        let part = || Scope::Topics(due.iter().take(TOPICS_PER_VISIT).map(|it| it.2.clone()).collect());
        let scope = match due.is_empty() {
            _ if self.has_failed => Some(part()),
            _ if is_check_due => Some(Scope::All),
            true => None,
            false => Some(if self.is_read_whole { Scope::All } else { part() }),
        };
        (scope, has_all)
    }

    pub fn advise(&mut self, scope: &Scope, held: Held, view: &View) -> Advice {
        let Held { life, notices: mut held, is_partial } = held;
        for it in &mut held {
            let Some(sentry) = view.sentries.get(&it.topic.alert) else { continue };
            it.version = view.place.reckon(it.version, &it.topic.subject, it.is_firing, sentry, view.unix_ms);
        }
        let mut read = BTreeSet::from_iter(held.iter().map(|it| it.topic.clone()));
        match scope {
            _ if !is_partial => read.extend(self.topics.keys().chain(view.board.levels.keys()).cloned()),
            Scope::Topics(asked) => read.extend(asked.iter().cloned()),
            Scope::All => self.topics.values_mut().for_each(|it| it.is_due = true),
        }
        if let Some(life) = life {
            self.recollection.complete(&format!("{life} {}", self.identity), &mut held, view, |it| read.contains(it));
        }
        let notices = Vec::from_iter(view.notices(&held).into_iter().filter(|it| read.contains(&it.topic)));
        (self.visits, self.is_read_whole, self.under_way) = (self.visits + 1, !is_partial, by_topic(&notices));
        let there = by_topic(&held);
        for topic in read {
            let (gist, before) = (Gist::of(&topic, view), self.topics.remove(&topic).unwrap_or_default());
            let (again, there) = (self.under_way.get(&topic), there.get(&topic).map_or(&[][..], |it| it));
            let is_missed =
                again.is_some_and(|again| before.written.iter().any(|it| again.contains(it) || !is_kept(it, there)));
            let misses = if is_missed { before.misses.saturating_add(1) } else { 0 };
            let written = if is_missed { before.written } else { Vec::new() };
            self.topics.insert(topic, Standing { visit: self.visits, gist, is_due: false, written, misses });
        }
        Advice { notices, told: self.recollection.told(view), strays: view.strays(&held) }
    }

    /// After each visit.
    pub fn finish(&mut self, has_arrived: bool) {
        for (topic, written) in std::mem::take(&mut self.under_way) {
            let standing = self.topics.entry(topic).or_default();
            if has_arrived {
                standing.written = written;
            } else {
                standing.gist.version = None;
            }
        }
        self.has_failed = !has_arrived;
        if self.has_failed {
            self.is_read_whole = false;
            self.topics.values_mut().for_each(|it| it.is_due = true);
        }
    }

    /// What the receiver has acknowledged, and does not hold.
    pub fn lack(&self) -> Option<String> {
        let mut missed = self.topics.iter().filter(|it| it.1.misses >= MISSES_MAX).map(|it| it.0);
        let Topic { alert, subject } = missed.next()?;
        let first = match subject {
            Subject::Key(key) => format!("{key:?} of {alert}"),
            Subject::Stale(_) => format!("whether {alert} is stale"),
        };
        let count = 1 + missed.count();
        Some(format!(
            "it drops what it is told of {count} of the warnings, such as {first}: check its rights and limits"
        ))
    }
}

fn by_topic(notices: &[Notice]) -> BTreeMap<Topic, Vec<Notice>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    notices.iter().for_each(|it| all.entry(it.topic.clone()).or_default().push(it.clone()));
    all
}

/// Whether the receiver has this word, or a newer one.
fn is_kept(word: &Notice, there: &[Notice]) -> bool {
    match word.is_firing {
        true => there.iter().any(|it| it.version >= word.version),
        false => !there.iter().any(|it| it.is_firing && it.since == word.since && it.version <= word.version),
    }
}
