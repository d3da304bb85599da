//! A box that says that it has no folder answers for the windows that were over by then, and for no later one. So a job
//! is final only once each such box has answered for its windows, and one that falls silent owes only the rest.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};
use xorcast_model::{NodeId, Window};

use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::{Input, Position, Rule, Rules, Source, window_after};

/// When the leader began to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Denial {
    #[n(0)]
    pub seen: Position,
    #[n(1)]
    pub unix_s: i64,
}

impl TableData {
    /// A window has its first file, or a source's first receipt. A backlog comes long after the close, on any box.
    pub fn note_news(&mut self, window: Window, rules: Rules, now: Position) {
        if rules.has(Rule::DeclaredSources) {
            (self.window_mut(window).news_at, self.news_at) = (Some(now), Some(now));
        }
    }

    /// A box that answers is back, so an operator's word on its silence has served.
    pub fn note_denials(&mut self, boxes: &[RangeInclusive<NodeId>], denial: Denial) {
        for node in boxes.iter().flat_map(|it| it.start().0..=it.end().0).map(NodeId) {
            if let Some(own) = self.sources.get_mut(&Source::new(node, Source::SPOOL))
                && matches!(own.standing, Standing::Presumed | Standing::Stopped { .. })
            {
                own.denial = own.denial.into_iter().chain([denial]).max_by_key(|it| (it.seen, it.unix_s));
                own.is_left_alone = None;
                // It had nothing to give up.
                if own.standing != Standing::Presumed && own.was_only_presumed.take().is_some() {
                    (own.standing, own.paused_at) = (Standing::ABSENT, None);
                }
            }
        }
    }

    fn answers_for(&self, denial: Option<Denial>, window: Window) -> bool {
        denial.is_some_and(|Denial { seen, unix_s }| {
            let facts = self.windows.get(&window);
            let had_closed = window_after(window, self.table.window_s.into()).start_unix_s <= unix_s;
            facts.and_then(|it| it.news_at) <= Some(seen)
                && (had_closed || facts.is_some_and(|it| !it.vouchers.is_empty()))
        })
    }

    /// Whether this is a silent box that has answered for the window.
    fn has_denied(&self, facts: &SourceFacts, window: Window) -> bool {
        facts.standing == Standing::Presumed && self.answers_for(facts.denial, window)
    }

    pub fn is_owed_for(&self, facts: &SourceFacts, window: Window) -> bool {
        facts.is_owed() && self.concerns(facts, window)
    }

    pub fn concerns(&self, facts: &SourceFacts, window: Window) -> bool {
        !self.has_denied(facts, window) && !self.is_before_beginning(facts, window)
    }

    /// For a box that has fallen silent since its denial, the window that was open then.
    pub fn unanswered_from(&self, node: NodeId) -> Option<Window> {
        let own = self.sources.get(&Source::new(node, Source::SPOOL)).filter(|it| it.standing == Standing::Presumed)?;
        Some(Window::containing(own.denial?.unix_s, self.table.window_s))
    }

    fn has_news_since(&self, denial: Option<Denial>) -> bool {
        denial.is_none_or(|it| Some(it.seen) < self.news_at)
    }

    fn denial_of(&self, node: NodeId) -> Option<Denial> {
        self.sources.get(&Source::new(node, Source::SPOOL))?.denial
    }
}

impl Input {
    fn open_to_every_box(&self, table: &str) -> Option<&TableData> {
        self.data(table).filter(|it| self.rules.has(Rule::DeclaredSources) && it.is_open_to_every_box())
    }

    /// Whether this is the folder of a silent box that had none when it last answered.
    pub fn was_denied(&self, table: &str, source: &Source) -> bool {
        let facts = self.data(table).and_then(|it| it.sources.get(source));
        facts.is_some_and(|it| it.standing == Standing::Presumed && it.denial.is_some())
    }

    /// Whether every box without a folder has answered for these windows.
    pub fn has_called_the_roll(&self, table: &str, windows: impl FnOnce() -> BTreeSet<Window>) -> bool {
        let Some(data) = self.open_to_every_box(table) else { return true };
        let oldest = data
            .deniers()
            .map(|node| data.denial_of(node))
            .reduce(|a, b| a.zip(b).map(|(a, b)| Denial { seen: a.seen.min(b.seen), unix_s: a.unix_s.min(b.unix_s) }));
        oldest.is_none_or(|denial| windows().into_iter().all(|window| data.answers_for(denial, window)))
    }

    /// The boxes without a folder that have not answered for every window that is over at this time.
    pub fn roll_to_call(&self, table: &str, unix_s: i64) -> BTreeSet<NodeId> {
        let Some(data) = self.open_to_every_box(table) else { return BTreeSet::new() };
        let open = Window::containing(unix_s, data.table.window_s);
        let is_old = |denial: Option<Denial>| {
            data.has_news_since(denial) || denial.is_some_and(|it| it.unix_s < open.start_unix_s)
        };
        data.deniers().filter(|&node| is_old(data.denial_of(node))).collect()
    }

    /// The boxes without a collector that have not denied a folder since the table's last news, or since they were stopped.
    pub fn may_deny(&self, table: &str) -> BTreeSet<NodeId> {
        let Some(data) = self.open_to_every_box(table) else { return BTreeSet::new() };
        let idle = data.sources.iter().filter(|(source, own)| {
            source.name == Source::SPOOL
                && matches!(own.standing, Standing::Stopped { .. })
                && (own.is_left_alone.is_some() || data.has_news_since(own.denial))
                && !data.sources_of(source.node).any(|(it, facts)| it.name != Source::INGEST && facts.collects())
        });
        idle.filter_map(|(source, _)| source.node).collect()
    }
}
