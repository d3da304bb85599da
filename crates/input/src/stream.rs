//! Receipts for a source that writes its rows straight to boxes, and sends none.
//!
//! The boxes only report: which times the listed rows cover, and how far each has listed what it was sent. A window gets
//! its receipt once the rows cover it without a gap, up to its close and the lateness, and every box that may hold rows has
//! listed that far. A report rides on the listing of its rows, so it is never ahead of them, and never lost without them.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Patience, Window};

use crate::table::TableData;
use crate::{Input, Mark, Marks, Position, Rule, Rules, Skips, Source, Spans, window_after};

/// A box that is written to lists what it has every minute.
const LAG_MS_MAX: i64 = 120_000;
/// The next word goes on from there.
const RECEIPTS_PER_WORD_MAX: usize = 1_000;

/// What a box says of a source that writes through it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Word {
    /// The table's.
    #[n(0)]
    pub patience: Patience,
    #[n(1)]
    pub hold: Hold,
    /// See [`Mark`].
    #[n(2)]
    pub run: u64,
    /// The times of the rows that are listed with this.
    #[n(3)]
    pub spans: Spans,
    /// The source's rows and the grid's clock had both reached this, and all that the box had been sent by then is listed.
    #[n(4)]
    pub through_unix_ms: i64,
    #[n(5)]
    pub has_lost_rows: bool,
    #[n(6)]
    pub now_unix_ms: i64,
    /// How far ahead of that some rows have lately been. If the box loses rows, they may be of such windows.
    #[n(7)]
    pub lead_ms: i64,
    /// Those that the box's disk has of the source.
    #[n(8)]
    pub marks: Marks,
    /// Version 1 takes no notice of it.
    #[n(9)]
    pub census: Option<Census>,
    /// Versions before 3 take no notice of it.
    #[n(10)]
    pub skips: Option<Box<Skips>>,
}

/// How many of a source's meters a box has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Census {
    #[n(0)]
    pub meters: u32,
    /// It has listened for so long that any others have stopped.
    #[n(1)]
    pub is_complete: bool,
}

impl Census {
    pub fn after(self, known: Option<u32>) -> u32 {
        self.meters.max(known.filter(|_| !self.is_complete).unwrap_or(0))
    }
}

/// What a box may have of a source from now on, that the log has not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Hold {
    /// Writes that it has not answered.
    #[n(0)]
    Writes,
    /// Rows that it has answered for.
    #[n(1)]
    Rows,
    /// It says so again before it answers another write. This is void if it has said anything since `seen`.
    #[n(2)]
    Nothing {
        #[n(0)]
        seen: Position,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Stream {
    #[n(0)]
    patience: Patience,
    #[n(1)]
    pub holders: BTreeMap<NodeId, Holder>,
    /// The furthest that any box has listed.
    #[n(2)]
    pub passed_unix_ms: Option<i64>,
    #[n(3)]
    spans: Spans,
    /// The earliest time that was ever covered.
    #[n(4)]
    began_unix_ms: Option<i64>,
    /// The windows that have had their receipts. None gets a second, as it may have expired since.
    #[n(5)]
    vouched: Spans,
    /// Earlier windows are left to an operator.
    #[n(6)]
    trusted_from_unix_ms: Option<i64>,
    /// When an operator stopped the source, if it has not written since. Version 1 forgets a stopped stream.
    #[n(7)]
    pub stopped_unix_ms: Option<i64>,
    /// Only in a read: the last window that has had its receipt, or an operator's word.
    #[n(8)]
    pub excused_through: Option<Window>,
    /// When rows were found lost, if no operator has answered that. They may have been late ones, of any window, so the
    /// receipts from before then do not count meanwhile. Version 1 does not say.
    #[n(9)]
    lost_rows_unix_ms: Option<i64>,
    /// About how many it has, which a box that is new to the source cannot tell. Version 1 does not say.
    #[n(10)]
    pub meters: Option<u32>,
    /// The last loss has been answered for earlier windows.
    #[n(11)]
    loss_accepted_before: Option<Window>,
    /// Of the last word with rows, from any box. Version 1 does not say.
    #[n(12)]
    lead_ms: Option<i64>,
    /// No row that it wrote under version 1 is later. Version 3 notes that when it first hears of such a stream.
    #[n(13)]
    version_1_through_unix_ms: Option<i64>,
    /// An operator has answered for a loss. From version 4 on.
    #[n(14)]
    has_accepted_loss: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Holder {
    #[n(0)]
    pub has_rows: bool,
    #[n(1)]
    pub through_unix_ms: i64,
    #[n(2)]
    pub mark: Option<Mark>,
    #[n(3)]
    heard_at: Position,
    #[n(4)]
    lead_ms: i64,
}

/// Why a stream's window has no receipt, or a collector's does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Unvouched {
    #[n(0)]
    Undeclared,
    #[n(1)]
    Untrusted,
    #[n(2)]
    NotPassed,
    #[n(3)]
    HeldBy(#[n(0)] NodeId),
    #[n(4)]
    Gap,
    #[n(5)]
    SpoolWasLost,
}

impl fmt::Display for Unvouched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Undeclared => f.write_str("is a stream, which gets receipts only if its table has lateness_seconds"),
            Self::Untrusted => f.write_str("may have lost rows with a box that held them"),
            Self::NotPassed => f.write_str("has not written past the close by lateness_seconds"),
            Self::HeldBy(node) => write!(f, "wrote through {node}, which may still hold rows"),
            Self::Gap => f.write_str("has a gap in its rows that is longer than silence_seconds"),
            Self::SpoolWasLost => f.write_str(
                "has a new spool, so its receipt may leave out files that went with the old one: once all that the \
                 collector has is in, run `table declare-lost`",
            ),
        }
    }
}

impl Stream {
    /// A box that answers only listed writes holds nothing that was promised. Its writes under way are waited for this long.
    pub const WRITES_WAIT_MS: i64 = 10_000;

    fn hear(&mut self, via: NodeId, word: Word, rules: Rules, now: Position) {
        let Word {
            patience,
            hold,
            run,
            marks,
            spans,
            through_unix_ms,
            has_lost_rows,
            now_unix_ms,
            lead_ms,
            census,
            ..
        } = word;
        if rules.has(Rule::RememberedInput) && self.version_1_through_unix_ms() == Some(i64::MAX) {
            let lead_ms = self.holders.values().map(|it| it.lead_ms).fold(lead_ms.max(0), i64::max);
            self.version_1_through_unix_ms =
                Some(now_unix_ms.saturating_add(lead_ms).saturating_add(Self::WRITES_WAIT_MS));
        }
        let known = self.holders.remove(&via);
        let mark = known.as_ref().and_then(|it| it.mark);
        if has_lost_rows || mark.is_some_and(|it| marks.lack(it, run)) {
            self.note_loss(now_unix_ms, known.as_ref().map_or(0, |it| it.lead_ms).max(lead_ms), rules);
        }
        let stays = match hold {
            Hold::Nothing { seen } => known.filter(|it| it.heard_at > seen),
            _ => Some(Holder {
                has_rows: hold == Hold::Rows || known.as_ref().is_some_and(|it| it.has_rows),
                through_unix_ms: known.map_or(through_unix_ms, |it| it.through_unix_ms.max(through_unix_ms)),
                mark: mark.filter(|it| it.run == run).into_iter().fold(marks, Marks::with).last(),
                heard_at: now,
                lead_ms,
            }),
        };
        self.holders.extend(stays.map(|holder| (via, holder)));
        self.patience = patience;
        self.lead_ms =
            Some(lead_ms).filter(|_| rules.has(Rule::StreamFronts) && spans != Spans::default()).or(self.lead_ms);
        self.meters = census.filter(|_| rules.has(Rule::StreamFronts)).map(|it| it.after(self.meters)).or(self.meters);
        self.passed_unix_ms = self.passed_unix_ms.max(Some(through_unix_ms));
        self.began_unix_ms = self.began_unix_ms.into_iter().chain(spans.iter().next().map(|it| it.0)).min();
        self.spans.join(&spans, patience.silence_ms());
    }

    /// Rows up to this time may have been read by 0.6.0. It is the greatest number until a later version has heard of the stream.
    pub fn version_1_through_unix_ms(&self) -> Option<i64> {
        let has_only_old_rows = self.began_unix_ms.is_some() && self.lead_ms.is_none();
        self.version_1_through_unix_ms.or(has_only_old_rows.then_some(i64::MAX))
    }

    fn note_loss(&mut self, unix_ms: i64, lead_ms: i64, rules: Rules) {
        self.has_accepted_loss = None;
        self.distrust_before(unix_ms.saturating_add(self.lead_ms.map_or(lead_ms, |it| it.max(lead_ms))));
        if rules.has(Rule::StreamFronts) && self.stopped_unix_ms.is_none() {
            (self.lost_rows_unix_ms, self.loss_accepted_before) = (self.lost_rows_unix_ms.max(Some(unix_ms)), None);
        }
    }

    pub(crate) fn may_have_lost_rows_of(&self, window: Window) -> bool {
        Some(window.start_unix_s.saturating_mul(1000)) < self.lost_rows_unix_ms
            && Some(window) >= self.loss_accepted_before
    }

    /// An operator's word on a window that the loss holds back shows that it is known. One on those `before` a time may be the
    /// table's own, which leaves time to send the later ones again.
    pub(crate) fn accept_loss(&mut self, window: Option<Window>, before: Window, rules: Rules) {
        if self.lost_rows_unix_ms.is_some() && rules.has(Rule::PinnedDoubts) {
            self.has_accepted_loss = Some(true);
        }
        match window {
            Some(window) if self.may_have_lost_rows_of(window) => self.lost_rows_unix_ms = None,
            None if self.lost_rows_unix_ms.is_some() => {
                self.loss_accepted_before = self.loss_accepted_before.max(Some(before))
            }
            _ => {}
        }
    }

    fn distrust_before(&mut self, unix_ms: i64) {
        self.trusted_from_unix_ms = self.trusted_from_unix_ms.max(Some(unix_ms));
    }

    /// The loss that was dated `from` one time happened by another. Gives whether that changes anything.
    pub(crate) fn move_distrust(&mut self, from_unix_ms: i64, to_unix_ms: i64) -> bool {
        let trusted_from = self.trusted_from_unix_ms.as_mut().filter(|it| **it >= from_unix_ms);
        trusted_from.map(|it| *it = to_unix_ms.saturating_add(it.saturating_sub(from_unix_ms))).is_some()
    }

    /// Rows may have gone with the history that was given up, and left a gap that is too short to show.
    pub(crate) fn forget_spans(&mut self) {
        self.spans = Spans::default();
    }

    /// Rows that were answered until this time may have gone with a history, and these boxes may hold others.
    pub(crate) fn after_amnesia(&mut self, unix_ms: i64, boxes: &std::collections::BTreeSet<NodeId>) {
        let lead_ms = self.holders.values().map(|it| it.lead_ms).max().unwrap_or(0);
        self.distrust_before(unix_ms.saturating_add(lead_ms));
        let presumed = Holder { has_rows: true, through_unix_ms: i64::MIN, mark: None, heard_at: 0, lead_ms };
        boxes.iter().for_each(|&node| _ = self.holders.entry(node).or_insert(presumed.clone()));
    }

    /// A box that was away still holds its rows, and is waited for again if the source goes on.
    pub(crate) fn stopped(mut self: Box<Self>, unix_ms: i64) -> Box<Self> {
        self.holders.retain(|_, it| it.has_rows);
        (self.stopped_unix_ms, self.lost_rows_unix_ms) = (Some(unix_ms), None);
        self
    }

    /// In a table that is made again. A box that has missed the drop goes on answering for rows.
    pub(crate) fn successor(&self) -> Option<Box<Self>> {
        let unheard = |it: &Holder| Holder { through_unix_ms: i64::MIN, mark: None, ..it.clone() };
        let holders =
            BTreeMap::from_iter(self.holders.iter().filter(|it| it.1.has_rows).map(|(&node, it)| (node, unheard(it))));
        (!holders.is_empty()).then(|| Box::new(Self { patience: self.patience, holders, ..Self::default() }))
    }

    /// An operator has given up a box.
    pub(crate) fn drop_holder(&mut self, node: NodeId, unix_ms: i64, rules: Rules) -> bool {
        let holder = self.holders.remove(&node);
        if let Some(holder) = holder.as_ref().filter(|it| it.has_rows) {
            self.note_loss(unix_ms, holder.lead_ms, rules);
        }
        holder.is_some()
    }

    /// The boxes whose word a window lacks, if the source's rows must have reached this time for it.
    fn awaited(&self, due_unix_ms: i64) -> impl Iterator<Item = NodeId> + use<'_> {
        let has_waited = self.passed_unix_ms >= Some(due_unix_ms.saturating_add(Self::WRITES_WAIT_MS));
        let lags = move |it: &Holder| it.through_unix_ms < due_unix_ms && (it.has_rows || !has_waited);
        self.holders.iter().filter(move |(_, holder)| lags(holder)).map(|(&node, _)| node)
    }

    /// Whether it has had rows, or may have through another box.
    pub fn was_fed_before(&self, node: NodeId) -> bool {
        self.began_unix_ms.is_some() || self.holders.keys().any(|&it| it != node)
    }

    /// Whether it has had a break since then, and has gone on, as it does with a collector in a new folder.
    pub fn began_anew_after(&self, unix_ms: i64) -> bool {
        self.trusted_from_unix_ms.min(self.passed_unix_ms) > Some(unix_ms)
    }

    /// Whether another box has fed it for over a silence since then, so that rows which this one has missed may leave no gap.
    pub fn went_on_without(&self, node: NodeId, unix_ms: i64) -> bool {
        let lead_ms = self.holders.get(&node).map_or(0, |it| it.lead_ms.max(0));
        self.holders.keys().any(|&it| it != node)
            && self.passed_unix_ms > Some(unix_ms.saturating_add(lead_ms).saturating_add(self.patience.silence_ms()))
    }

    /// Those that a window waits for, and those that the source seems to have left.
    pub fn lagging(&self, window_s: u32) -> Vec<NodeId> {
        let passed_unix_ms = self.passed_unix_ms.unwrap_or(i64::MIN);
        let due_unix_ms = self.patience.last_due_unix_ms(passed_unix_ms, window_s).unwrap_or(i64::MIN);
        let least_unix_ms = due_unix_ms.max(passed_unix_ms.saturating_sub(LAG_MS_MAX));
        self.holders.iter().filter(|(_, it)| it.through_unix_ms < least_unix_ms).map(|(&node, _)| node).collect()
    }

    pub(crate) fn obstacle(&self, window: Window, window_s: u32) -> Option<Unvouched> {
        self.obstacle_if_trusted(self.trusted_from_unix_ms, window, window_s)
    }

    /// Whether no box holds rows of the window, and none has lost any that an operator has yet to answer for.
    pub(crate) fn has_nothing_more_of(&self, window: Window, window_s: u32) -> bool {
        let trusted_from = self.trusted_from_unix_ms.filter(|_| self.has_accepted_loss.is_none());
        matches!(self.obstacle_if_trusted(trusted_from, window, window_s), None | Some(Unvouched::Gap))
            && !self.may_have_lost_rows_of(window)
    }

    fn obstacle_if_trusted(&self, from_unix_ms: Option<i64>, window: Window, window_s: u32) -> Option<Unvouched> {
        let Some(due_unix_ms) = self.patience.due_unix_ms(window, window_s) else { return Some(Unvouched::Undeclared) };
        let start_unix_ms = window.start_unix_s.saturating_mul(1000);
        // No earlier row shows that the source was heard before its first.
        let lead_ms = |first| if Some(first) == self.began_unix_ms { self.patience.silence_ms() } else { 0 };
        let covers = |(first, _): (i64, i64)| first.saturating_sub(lead_ms(first)) <= start_unix_ms;
        if Some(start_unix_ms) < from_unix_ms {
            Some(Unvouched::Untrusted)
        } else if self.passed_unix_ms < Some(due_unix_ms) {
            Some(Unvouched::NotPassed)
        } else if let Some(node) = self.awaited(due_unix_ms).next() {
            Some(Unvouched::HeldBy(node))
        } else {
            (!self.spans.containing(due_unix_ms).is_some_and(covers)).then_some(Unvouched::Gap)
        }
    }

    /// The windows that get their receipts now, oldest first.
    fn vouch(&mut self, window_s: u32) -> Vec<Window> {
        let (Some(_), Some(passed_unix_ms)) = (self.patience.lateness_s, self.passed_unix_ms) else {
            return Vec::new();
        };
        let (mut due, step_s) = (Vec::new(), i64::from(window_s));
        for (first, last) in self.spans.clone().iter() {
            let first = first.max(self.trusted_from_unix_ms.unwrap_or(first));
            let mut window = Window::containing(first.div_euclid(1000), window_s);
            while window.close_unix_ms(window_s) <= last.min(passed_unix_ms) && due.len() < RECEIPTS_PER_WORD_MAX {
                let span = (window.start_unix_s * 1000, window.close_unix_ms(window_s) - 1);
                if let Some((_, end)) = self.vouched.containing(span.0) {
                    window = Window::containing(end.div_euclid(1000), window_s);
                } else {
                    match self.obstacle(window, window_s) {
                        Some(Unvouched::Gap | Unvouched::Untrusted) => {}
                        Some(_) => break,
                        None => {
                            self.vouched.add(span, 1).into_iter().for_each(|(_, end)| self.distrust_before(end));
                            // A box that was waited for in vain is not waited for again.
                            self.holders.retain(|_, it| it.through_unix_ms > span.1);
                            due.push(window);
                        }
                    }
                }
                window = window_after(window, step_s);
            }
        }
        due
    }
}

impl TableData {
    /// Gives the boxes that lag.
    pub fn hear_word(&mut self, source: &Source, via: NodeId, word: Word, rules: Rules, now: Position) -> Vec<NodeId> {
        if !matches!(word.hold, Hold::Nothing { .. }) && !self.is_from_before_stop(source, via, Some(&word)) {
            self.source_mut(source).stream.iter_mut().for_each(|stream| stream.stopped_unix_ms = None);
            self.hear_from(source, Some(via), true);
            let amnesia_unix_ms = self.amnesia.as_ref().and_then(|it| it.until_unix_ms);
            let stream = self.source_mut(source).stream.get_or_insert_default();
            if let Some(unix_ms) = amnesia_unix_ms {
                // The lost rows may have been as far ahead as the first that come now.
                let lead_ms = if stream.passed_unix_ms <= Some(unix_ms) { word.lead_ms } else { 0 };
                stream.distrust_before(unix_ms.saturating_add(lead_ms));
            }
        }
        if let Some(skips) = word.skips.as_ref().filter(|_| rules.has(Rule::SkippedRows)) {
            self.hear_skips(source, skips);
        }
        let window_s = self.table.window_s;
        let Some(stream) = self.sources.get_mut(source).and_then(|facts| facts.stream.as_mut()) else {
            return Vec::new();
        };
        stream.hear(via, word, rules, now);
        let (mut due, lagging) = (stream.vouch(window_s), stream.lagging(window_s));
        // The rows that cover such a window may be those that have expired.
        due.retain(|&window| !(rules.has(Rule::StreamFronts) && self.has_ever_expired(window)));
        due.into_iter().for_each(|window| self.add_receipt(source, window, Vec::new(), false, rules, now));
        lagging
    }

    /// Whether a box only hands on what it held when the source was stopped. Before it answers another write, it says a word
    /// without rows.
    pub fn is_from_before_stop(&self, source: &Source, via: NodeId, word: Option<&Word>) -> bool {
        let stream = self.sources.get(source).and_then(|facts| facts.stream.as_deref());
        stream.zip(word).is_some_and(|(stream, word)| {
            let is_announcement = word.through_unix_ms == i64::MIN && word.spans == Spans::default();
            stream.holders.contains_key(&via)
                && Some(word.through_unix_ms) <= stream.stopped_unix_ms
                && !is_announcement
        })
    }

    /// Gives whether any of them changed.
    pub fn change_streams(&mut self, change: impl Fn(&mut Stream) -> bool) -> bool {
        let streams = self.sources_of(None).filter(|(_, facts)| facts.stream.is_some());
        let sources = Vec::from_iter(streams.map(|(source, _)| source.clone()));
        sources.iter().filter(|source| self.source_mut(source).stream.as_deref_mut().is_some_and(&change)).count() > 0
    }
}

impl Input {
    /// The tables and sources of which a box may hold rows.
    pub fn streams_held_by(&self, node: NodeId) -> Vec<(String, Source)> {
        let mut held = Vec::new();
        for data in self.tables().iter().filter(|it| it.has_key).filter_map(|it| self.data(&it.name)) {
            let holds_rows = |it: &Stream| it.holders.get(&node).is_some_and(|holder| holder.has_rows);
            let sources = data.sources_of(None).filter(|(_, facts)| facts.stream.as_deref().is_some_and(holds_rows));
            held.extend(sources.map(|(source, _)| (data.table.name.clone(), source.clone())));
        }
        held
    }

    pub fn stream(&self, table: &str, source: &Source) -> Option<Stream> {
        let data = self.data(table)?;
        let facts = data.sources.get(source)?;
        let stream = facts.stream.as_deref()?;
        let newest = data.windows.keys().rev().take(RECEIPTS_PER_WORD_MAX).copied();
        let mut unpassed = newest.take_while(|&it| {
            stream.patience.due_unix_ms(it, data.table.window_s).is_none_or(|due| Some(due) > stream.passed_unix_ms)
        });
        let standing = facts.excused_before.map(|it| window_after(it, -i64::from(data.table.window_s)));
        let vouched =
            stream.vouched.iter().last().map(|it| Window::containing(it.1.div_euclid(1000), data.table.window_s));
        let excused_through = unpassed.find(|&it| data.voucher(source, it).is_some()).max(standing).max(vouched);
        Some(Stream { excused_through, ..stream.clone() })
    }
}
