//! What a forced recovery must take back, because results would be final and wrong without it.
//!
//! Most of an operator's words let a result go. If a recovery loses one, the result waits again. Those that hold a result
//! back or keep data, such as a withdrawal, its undoing or a retention, are kept by every box, and handed in. A pusher
//! has no folder by which its box could tell of it again, so that box keeps word of its first receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, NodeId, Window};

use crate::effect::Effect;
use crate::file::{FileFacts, Progress};
use crate::listing::Part;
use crate::shelf::hint_of_bytes;
use crate::table::TableData;
use crate::window::Removal;
use crate::withdrawal::whole_sha256;
use crate::{
    Command, DEFAULT_RETENTION_S, Delivery, Hindrance, Hold, Input, Intake, MeantFile, Position, Refusal, Route, Rule,
    Rules, Source, Table, TableId, Touched, Traits, Whom, window_after,
};

/// Those above count forced recoveries, so that a position of a history that was given up is before all of this one's.
pub const POSITION_BITS: u32 = 40;

/// Whether a forced recovery lies between two positions. What was read at the first may then be gone.
pub fn was_recovered_between(earlier: Position, later: Position) -> bool {
    earlier >> POSITION_BITS < later >> POSITION_BITS
}

/// Refuses what was prepared when the log was at `seen`, if that was before `least` or in another history.
pub(crate) fn check_seen(seen: Position, least: Position, now: Position) -> Result<(), Refusal> {
    if seen < least || was_recovered_between(seen, now) { Err(Refusal::Swept) } else { Ok(()) }
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Caution {
    #[n(0)]
    Feeds {
        #[n(0)]
        table: String,
        #[n(1)]
        source: Source,
    },
    #[n(1)]
    Pushes {
        #[n(0)]
        table: String,
        #[n(1)]
        source: Source,
        #[n(2)]
        via: NodeId,
    },
    /// All that is withdrawn from some sources' part of a window. The removals tell which jobs hold it.
    #[n(2)]
    Withdrawn {
        #[n(0)]
        table: String,
        #[n(1)]
        table_id: TableId,
        #[n(2)]
        window: Window,
        #[n(3)]
        at: Position,
        #[n(4)]
        files: Vec<WithdrawnFile>,
        #[n(5)]
        removals: Vec<(Window, Removal)>,
    },
    /// A table as it was altered `at` some position. Collectors rely on its key, its columns and its options.
    #[n(3)]
    Altered {
        #[n(0)]
        table: Table,
        #[n(1)]
        at: Position,
    },
    /// As `Pushes`, for a source that writes its rows straight to boxes.
    #[n(4)]
    Streams {
        #[n(0)]
        table: String,
        #[n(1)]
        source: Source,
        #[n(2)]
        via: NodeId,
    },
    /// These files counted `at` some position, in these windows, whatever had been withdrawn before.
    #[n(5)]
    Counted {
        #[n(0)]
        table: String,
        #[n(1)]
        table_id: TableId,
        #[n(2)]
        at: Position,
        #[n(3)]
        files: Vec<(Source, Digest, BTreeSet<Window>)>,
    },
    /// It can only make a retention longer.
    #[n(6)]
    Retains {
        #[n(0)]
        table: String,
        #[n(1)]
        retention_s: Option<u64>,
    },
    /// By SHA-256, refused files that were given up. Mended copies may count in their place.
    #[n(7)]
    Dismissed {
        #[n(0)]
        table: String,
        #[n(1)]
        files: BTreeSet<Digest>,
    },
}

/// What a table knows of histories that went in a forced recovery, or before a restore.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Amnesia {
    /// Any stream may have had rows answered until then, even one that the log has never heard of.
    #[n(0)]
    pub until_unix_ms: Option<i64>,
    /// By holder and SHA-256, the last that was handed in of a file: when, and in which windows it counted, if in any.
    #[n(1)]
    files: BTreeMap<(Source, Digest), (Position, BTreeSet<Window>)>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct WithdrawnFile {
    #[n(0)]
    pub source: Source,
    #[n(1)]
    pub sha256: Digest,
    /// The names of pushed files with the same bytes, which still count.
    #[n(2)]
    pub twins: Vec<String>,
    /// Whether the source owed receipts, as a load does not. 0.6.0 did not say.
    #[n(3)]
    pub is_owed: Option<bool>,
}

impl Caution {
    /// The box that keeps it, if not all do.
    pub fn only_keeper(&self) -> Option<NodeId> {
        if let Self::Pushes { source, .. } | Self::Streams { source, .. } = self { source.node } else { None }
    }
}

impl TableData {
    pub fn is_lost(&self, window: Window) -> bool {
        self.losses.get(&window).is_some_and(|losses| losses.is_lost)
    }

    /// A file that only a lost history may have had, which an operator names by its whole SHA-256.
    pub fn forgotten_file(&self, whom: &Whom, text: &str) -> Option<MeantFile> {
        let sha256 = self.amnesia.as_ref().and(whole_sha256(text))?;
        let through_box = self.sources.iter().filter(|(_, it)| it.via.map(Whom::Box).as_ref() == Some(whom));
        let source = self.sources.keys().filter(|it| whom.covers(it)).chain(through_box.map(|it| it.0)).next()?;
        // If any source has it, the operator has named the wrong one, or the wrong window.
        let near = self.files_in(self.shelf.blocks_with(hint_of_bytes(sha256)).map(|(id, _)| id));
        let mut known = near.filter(|(_, it)| [it.sha256, it.content()].contains(&sha256) && !it.is_blank());
        known.all(|(_, it)| it.progress == Progress::Withdrawn && it.listings.is_empty()).then(|| MeantFile {
            source: source.clone(),
            sha256,
            name: String::new(),
            rows: 0,
        })
    }

    /// So it is refused when its collector sends it again.
    pub fn withdraw_forgotten(&mut self, file: &MeantFile, window: Window, now: Position) -> bool {
        let is_news = !self.is_withdrawn(&file.source, file.sha256);
        if is_news {
            let place = self.find_or_add(&file.source, file.sha256, window);
            for window in self.take_out(place, window, |_| true, now, Rules::V2, now) {
                self.losses.entry(window).or_default().withdrawn_at = now;
            }
        }
        is_news
    }

    fn withdrawals(&self, whom: &Whom, window: Window, rules: Rules) -> Caution {
        let (mut files, mut removals) = (Vec::new(), Vec::new());
        for (_, file) in self.files_of(whom, window) {
            let has_lost_twin = file.route == Route::Pushed
                && file.parts().any(|part| {
                    part.window == window && part.head.withdrawn_at.is_some() && !self.expiries.has_taken(&part)
                });
            if (file.progress == Progress::Withdrawn && file.struck_off.contains_key(&window)) || has_lost_twin {
                // One that is only written off was not withdrawn.
                let is_written_off = |it: &Part| {
                    it.head.is_written_off && it.head.withdrawn_at.is_none() && !self.expiries.has_taken(it)
                };
                let twins =
                    file.parts().filter(|it| it.window == window && (self.expiries.is_live(it) || is_written_off(it)));
                let twins = twins.map(|it| it.head.name.clone());
                let is_owed = rules
                    .has(Rule::KeptCautions)
                    .then(|| self.sources.get(&file.source).is_some_and(|it| it.is_owed()));
                files.push(WithdrawnFile {
                    source: file.source.clone(),
                    sha256: file.sha256,
                    twins: twins.collect(),
                    is_owed,
                });
                for (window, effect) in file.effects(&self.expiries) {
                    removals.extend(if let Effect::Removal(removal) = effect { Some((window, removal)) } else { None });
                }
            }
        }
        let at = self.losses.get(&window).map_or(0, |losses| losses.withdrawn_at);
        Caution::Withdrawn {
            table: self.table.name.clone(),
            table_id: self.table.created_at,
            window,
            at,
            files,
            removals,
        }
    }

    /// The file that took its place may have been lost too, so its windows wait for an operator.
    fn withdraw_again(&mut self, window: Window, file: WithdrawnFile, at: Position, now: Position, rules: Rules) {
        let WithdrawnFile { source, sha256, twins, is_owed } = file;
        let is_meant = |name: &str| !twins.iter().any(|twin| twin == name);
        let known = self.find(&source, sha256).map(|place| self.file_at(place)).unwrap_or_default();
        let FileFacts { progress, route, .. } = known;
        // Results hold an expired part too.
        let mut held = known.parts().filter(|it| {
            self.expiries.is_live(it) || (rules.has(Rule::KeptCautions) && it.head.withdrawn_at.is_none())
        });
        let is_listed = held.any(|it| it.window == window && is_meant(&it.head.name));
        let counts =
            if progress == Progress::Acknowledged && route == Route::Pushed { is_listed } else { twins.is_empty() };
        if counts && !self.is_withdrawn(&source, sha256) {
            if !self.sources.contains_key(&source) && is_owed != Some(false) {
                self.hear_from(&source, None, source.name != Source::INGEST);
            }
            let place = self.find_or_add(&source, sha256, window);
            let windows = self.take_out(place, window, is_meant, at, rules, now);
            self.lose(windows.into_iter().collect());
        }
        if rules.has(Rule::KeptCautions) {
            self.go_by_last_word(&source, sha256, (at, BTreeSet::new()));
        }
    }

    /// A key that was added `at` some position may be handed in after withdrawals that followed it.
    fn suspect_copies_withdrawn_since(&mut self, at: Position, rules: Rules, now: Position) {
        let recent =
            self.losses.iter().filter(|(_, it)| it.withdrawn_at > 0 && !was_recovered_between(it.withdrawn_at, at));
        let files = self.files_in(self.blocks_in(recent.map(|(&window, _)| window), |_| true));
        let withdrawn =
            files.filter(|(_, it)| it.progress == Progress::Withdrawn && it.struck_off.values().any(|&it| it > at));
        Vec::from_iter(withdrawn).iter().for_each(|(place, file)| self.suspect_copies(*place, file, rules, now));
    }

    /// Cautions come in any order. A file whose withdrawal was undone is awaited, since its new listing is lost.
    fn go_by_last_word(&mut self, source: &Source, sha256: Digest, word: (Position, BTreeSet<Window>)) {
        let last = self.amnesia.get_or_insert_default().files.entry((source.holder(), sha256)).or_default();
        *last = word.max(std::mem::take(last));
        let (at, windows) = last.clone();
        // By a withdrawal in a later history, if a box hands this in late.
        let is_overruled =
            windows.iter().filter_map(|it| self.losses.get(it)).any(|it| was_recovered_between(at, it.withdrawn_at));
        let Some(&window) = windows.first().filter(|_| self.is_withdrawn(source, sha256) && !is_overruled) else {
            return;
        };
        let place = self.find_or_add(source, sha256, window);
        self.edit(place, |file, _| {
            file.progress = Progress::Awaited;
            file.struck_off.retain(|window, _| !windows.contains(window));
        });
        self.lose(windows);
    }

    /// Only in a window that has had a withdrawal can a delivery have undone one.
    fn undoings(&self, deliveries: &[Delivery]) -> Option<Caution> {
        let has_had_one = |window: &Window| self.losses.get(window).is_some_and(|it| it.withdrawn_at > 0);
        let (mut at, mut files) = (0, Vec::new());
        for Delivery { source, sha256, .. } in deliveries.iter().filter(|it| {
            it.route != Route::Spooled && it.word.is_none() && it.parts.iter().any(|part| has_had_one(&part.0))
        }) {
            let own = self.files_in(self.blocks_of(source, hint_of_bytes(*sha256))).map(|(_, file)| file);
            for file in own.filter(|it| it.sha256 == *sha256 && it.suspicion.is_none()) {
                at = file.live_parts(&self.expiries).map(|part| part.head.added_at).fold(at, Position::max);
                let windows = BTreeSet::from_iter(file.live_parts(&self.expiries).map(|part| part.window));
                files.extend((!windows.is_empty()).then_some((file.source, file.sha256, windows)));
            }
        }
        let (table, table_id) = (self.table.name.clone(), self.table.created_at);
        (!files.is_empty()).then_some(Caution::Counted { table, table_id, at, files })
    }

    pub(crate) fn distrust_streams(&mut self, unix_ms: i64, boxes: &BTreeSet<NodeId>) {
        let until = &mut self.amnesia.get_or_insert_default().until_unix_ms;
        *until = Some(unix_ms).max(*until);
        let streams = self.sources.iter().filter(|(_, facts)| facts.stream.is_some() && facts.is_owed());
        for source in Vec::from_iter(streams.map(|(source, _)| source.clone())) {
            let routes = routes_of(&source, boxes);
            self.source_mut(&source).stream.iter_mut().for_each(|stream| stream.after_amnesia(unix_ms, &routes));
        }
    }

    /// A withdrawal may be among what was lost, so the files that the log has count only once a receipt names them again.
    fn lose(&mut self, mut windows: BTreeSet<Window>) {
        windows.retain(|&window| !std::mem::replace(&mut self.losses.entry(window).or_default().is_lost, true));
        self.touched.extend(&windows);
        let mut unnamed = Vec::new();
        for (place, file) in self.files_in(self.blocks_in(windows.iter().copied(), |_| true)) {
            let listed = BTreeSet::from_iter(file.live_parts(&self.expiries).map(|part| part.window));
            let first = listed.iter().chain(&file.named_through).copied().filter(|it| windows.contains(it)).min();
            unnamed.extend(first.map(|first| (place, file.source, first, listed)));
        }
        for (place, source, first, listed) in unnamed {
            self.edit(place, |file, _| {
                let before = Some(window_after(first, -1)).filter(|_| file.route != Route::PushedByTime);
                (file.named_through, file.excused_through) =
                    (file.named_through.min(before), file.excused_through.min(before));
                file.end_excuses(|window| Some(window) > before);
            });
            // Its source owes those receipts again, so that an operator can stand in for one that is gone.
            for &window in listed.range(first..) {
                self.window_mut(window).vouchers.remove_of(&source.holder());
            }
        }
        windows.iter().for_each(|window| self.windows.get_mut(window).into_iter().for_each(|it| it.vouchers.clear()));
    }

    /// A box tells of its own folders, and one that is down cannot tell again. So each is counted on until it has.
    fn call_the_roll(&mut self, grid: &BTreeSet<NodeId>) {
        self.forget_beginnings();
        self.change_streams(|stream| {
            stream.forget_spans();
            true
        });
        for &node in grid {
            let facts = self.source_mut(&Source::new(node, Source::SPOOL));
            facts.denial = None;
            if !facts.is_owed() {
                facts.presume();
            }
        }
    }
}

/// The boxes that may hold a stream's rows.
fn routes_of(source: &Source, grid: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    grid.iter().copied().filter(|&node| source.node.is_none_or(|own| own == node)).collect()
}

impl crate::Files<'_> {
    /// For a command that has been applied, be it as a repeat.
    pub fn caution_after(&self, command: &Command) -> Option<Caution> {
        if let Command::AlterTable { name, .. } = command {
            let data = self
                .data(name)
                .filter(|data| data.table.has_key || (self.rules().has(Rule::KeptCautions) && !data.table.is_lookup))?;
            return Some(Caution::Altered { table: data.table.clone(), at: data.defined_at() });
        }
        let rules = self.rules();
        if let Command::SetRetention { table, retention_s, .. } = command {
            return rules
                .has(Rule::KeptCautions)
                .then(|| Caution::Retains { table: table.clone(), retention_s: *retention_s });
        }
        let Command::Intake { table, intake } = command else { return None };
        let data = self.data(table)?;
        match intake.unwrapped() {
            Intake::StartFeeding { source, .. } => {
                Some(Caution::Feeds { table: table.clone(), source: source.clone() })
            }
            // A box says this before its first answer.
            Intake::Stream { source, via, word, .. } if !matches!(word.hold, Hold::Nothing { .. }) => {
                let is_new = data.sources.get(source)?.resumed_with.is_none() && word.through_unix_ms == i64::MIN;
                let (table, source, via) = (table.clone(), source.clone(), *via);
                is_new.then(|| match rules.has(Rule::KeptCautions) {
                    true => Caution::Streams { table, source, via },
                    false => Caution::Pushes { table, source, via },
                })
            }
            Intake::Withdraw { whom, window, .. } => Some(data.withdrawals(whom, *window, rules)),
            Intake::DismissFiles { files, .. } => {
                let refused = files.iter().filter(|it| it.1 == Hindrance::Refused).flat_map(|(meant, _)| {
                    let near = data.files_in(data.blocks_of(&meant.source, hint_of_bytes(meant.sha256)));
                    near.filter(|(_, it)| it.sha256 == meant.sha256).flat_map(|(_, it)| [it.sha256, it.content()])
                });
                let files = BTreeSet::from_iter(refused);
                (!files.is_empty()).then(|| Caution::Dismissed { table: table.clone(), files })
            }
            Intake::Deliver(delivery) if rules.has(Rule::KeptCautions) => data.undoings(std::slice::from_ref(delivery)),
            Intake::Load { files, .. } if rules.has(Rule::KeptCautions) => data.undoings(files),
            Intake::Receipt { source, via, window, is_pushed, .. } if *is_pushed || source.node.is_none() => {
                let is_first = data.sources.get(source)?.resumed_with == Some(*window);
                is_first.then(|| Caution::Pushes { table: table.clone(), source: source.clone(), via: *via })
            }
            _ => None,
        }
    }
}

impl Input {
    /// The table with windows of this name, or what one will start with once it is made again.
    pub(crate) fn heir_mut(&mut self, table: &str) -> &mut TableData {
        if let Some(data) = self.tables.get_mut(table).filter(|data| !data.table.is_lookup) {
            return data;
        }
        let is_new = !self.legacies.contains_key(table);
        let legacy = self.legacies.entry(table.to_owned()).or_default();
        if is_new {
            legacy.call_the_roll(&self.roll);
            self.amnesia_until_unix_ms.into_iter().for_each(|unix_ms| legacy.distrust_streams(unix_ms, &self.roll));
        }
        legacy
    }

    pub fn recall(&mut self, caution: Caution, now: Position) -> Touched {
        let rules = self.rules;
        match caution {
            Caution::Retains { table, retention_s } => {
                let length = |retention_s: Option<u64>| retention_s.unwrap_or(DEFAULT_RETENTION_S);
                if let Some(data) =
                    self.tables.get_mut(&table).filter(|it| length(it.table.retention_s) < length(retention_s))
                {
                    data.table.retention_s = retention_s;
                }
            }
            Caution::Counted { table, table_id, at, files } => {
                if let Some(data) = self.tables.get_mut(&table).filter(|it| it.table.created_at == table_id) {
                    for (source, sha256, windows) in files {
                        data.go_by_last_word(&source, sha256, (at, windows));
                    }
                }
            }
            Caution::Streams { table, source, via } => {
                let (boxes, data) = (routes_of(&source, &self.roll), self.heir_mut(&table));
                let until_unix_ms = data.amnesia.as_ref().and_then(|it| it.until_unix_ms);
                data.hear_from(&source, Some(via), true);
                if let (Some(unix_ms), stream @ None) = (until_unix_ms, &mut data.source_mut(&source).stream) {
                    stream.get_or_insert_default().after_amnesia(unix_ms, &boxes);
                }
            }
            Caution::Altered {
                table: Table { name, created_at, definition, has_key, counts_equal_files, takes_only_announced, .. },
                at,
            } => {
                // The latest alteration holds, in whatever order they are handed in.
                let data = self.heir_mut(&name);
                if data.defined_at() < at {
                    let (from, traits) = (
                        data.table.definition.clone(),
                        Traits { has_key, counts_equal_files, takes_only_announced, ..Traits::default() },
                    );
                    let had_key = data.table.has_key;
                    _ = data.alter(created_at, from, definition, traits, at);
                    if data.table.has_key && !had_key && rules.has(Rule::OrderedRecovery) {
                        data.suspect_copies_withdrawn_since(at, rules, now);
                    }
                }
            }
            Caution::Dismissed { table, files } => {
                self.heir_mut(&table).dismissed.get_or_insert_default().extend(files)
            }
            Caution::Feeds { table, source } => self.heir_mut(&table).hear_from(&source, None, true),
            Caution::Pushes { table, source, via } => self.heir_mut(&table).hear_from(&source, Some(via), true),
            Caution::Withdrawn { table, table_id, window, at, files, removals } => {
                let data = self.heir_mut(&table);
                for file in files {
                    match data.table.created_at == table_id {
                        true => data.withdraw_again(window, file, at, now, rules),
                        false => _ = data.withdrawn.entry((file.sha256, file.source.holder())).or_insert(table_id),
                    }
                }
                let reached = removals.iter().filter_map(|&(window, removal)| Some((window, removal.withdrawn_at?)));
                for (window, at) in reached.chain([(window, at)]) {
                    let losses = data.losses.entry(window).or_default();
                    losses.withdrawn_at = losses.withdrawn_at.max(at);
                    data.touched.insert(window);
                }
                for (window, removal) in removals {
                    let known = &mut data.losses.entry(window).or_default().removals;
                    // One that was only written off has been withdrawn since.
                    let says_as_much = |it: &Removal| {
                        it.from == removal.from && it.withdrawn_at.is_some() >= removal.withdrawn_at.is_some()
                    };
                    if !known.keys().any(says_as_much) {
                        known.insert(removal, 1);
                        data.touched.insert(window);
                    }
                }
            }
        }
        self.settle_with_legacies(now)
    }

    /// While a table is unconfirmed, collectors send everything again. So no push undoes a withdrawal.
    pub fn apply_amid_resends(
        &mut self,
        table: &str,
        command: Command,
        now: Position,
    ) -> Result<(crate::Applied, Touched), Refusal> {
        let mark =
            |input: &mut Self, is| input.tables.get_mut(table).into_iter().for_each(|it| it.is_amid_resends = is);
        mark(self, true);
        let outcome = self.apply(command, now);
        mark(self, false);
        outcome
    }

    pub fn call_the_roll(&mut self, grid: &BTreeSet<NodeId>) {
        self.roll.clone_from(grid);
        self.heirs().into_iter().for_each(|name| self.heir_mut(&name).call_the_roll(grid));
    }

    /// No stream vouches for a window that began before this time, nor for any until all these boxes have spoken.
    pub fn distrust_streams(&mut self, unix_ms: i64, boxes: &BTreeSet<NodeId>) {
        self.amnesia_until_unix_ms = self.amnesia_until_unix_ms.max(Some(unix_ms));
        self.heirs().into_iter().for_each(|name| self.heir_mut(&name).distrust_streams(unix_ms, boxes));
    }

    /// A fast clock may have put the loss of a history after this time, which is the present.
    pub fn end_amnesia_by(&mut self, unix_ms: i64) {
        self.amnesia_until_unix_ms = self.amnesia_until_unix_ms.min(Some(unix_ms));
        for name in self.heirs() {
            let data = self.heir_mut(&name);
            let until = data.amnesia.as_mut().and_then(|it| it.until_unix_ms.as_mut()).filter(|it| **it > unix_ms);
            if let Some(wrong_unix_ms) = until.map(|it| std::mem::replace(it, unix_ms)) {
                data.change_streams(|stream| stream.move_distrust(wrong_unix_ms, unix_ms));
            }
        }
    }

    /// Whether a window that no load has filled has changed after this position.
    pub fn was_fed_since(&self, table: &str, window: Window, position: Position) -> bool {
        self.window(table, window).changed_at > position && self.data(table).is_some_and(|it| !it.is_loaded(window))
    }

    /// When a window last got a new file with rows.
    pub fn grew_at(&self, table: &str, window: Window) -> Position {
        self.data(table).and_then(|data| data.windows.get(&window)).map_or(0, |facts| facts.grew_at)
    }

    fn heirs(&self) -> Vec<String> {
        self.names_where(|data| !data.table.is_lookup).into_iter().chain(self.legacies.keys().cloned()).collect()
    }

    /// Whether rows were ever withdrawn from these windows, in a table that is meant.
    pub fn has_had_withdrawals(&self, is_meant: impl Fn(&str) -> bool, windows: Range<Window>) -> bool {
        let tables = self.tables.iter().chain(&self.legacies).filter(|(name, _)| is_meant(name));
        tables.flat_map(|(_, data)| data.losses.range(windows.clone())).any(|(_, losses)| losses.withdrawn_at > 0)
    }

    /// These windows had input that this log lacks. The job that shows it, if it is known, was `pinned_at` some position.
    pub fn lose(
        &mut self,
        table: &str,
        windows: &BTreeSet<Window>,
        pinned_at: Option<Position>,
        now: Position,
    ) -> Touched {
        self.heir_mut(table).lose(windows.clone());
        pinned_at.into_iter().for_each(|at| self.note_lost_pin(table, windows, at));
        self.settle_with_legacies(now)
    }

    /// A job of a history that was given up may hold any file that is withdrawn from these windows after its pin.
    pub fn note_lost_pin(&mut self, table: &str, windows: &BTreeSet<Window>, pinned_at: Position) {
        let losses = &mut self.heir_mut(table).losses;
        windows.iter().for_each(|&window| _ = losses.entry(window).or_default().lost_pins.insert(pinned_at));
    }

    /// Whether the job that was `pinned_at` a position may have read files of this window that went in a forced recovery.
    pub fn has_lost_pin(&self, table: &str, window: Window, pinned_at: Position) -> bool {
        self.data(table).and_then(|data| data.losses.get(&window)).is_some_and(|it| it.lost_pins.contains(&pinned_at))
    }

    /// Whether a window went in a forced recovery, and no operator has called it whole since.
    pub fn is_lost(&self, table: &str, window: Window) -> bool {
        self.legacies.get(table).or(self.tables.get(table)).is_some_and(|data| data.is_lost(window))
    }

    fn settle_with_legacies(&mut self, now: Position) -> Touched {
        let changed = self.legacies.iter().filter(|(_, data)| !data.touched.is_empty()).map(|(name, _)| name.clone());
        let mut touched = Touched::from_iter(
            Vec::from_iter(changed).into_iter().map(|it| (it.clone(), self.legacies[&it].settle(now))),
        );
        touched.extend(self.settle(now));
        touched
    }
}
