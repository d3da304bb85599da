//! All that is known of one table, and the one way to change a file.

use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};
use itertools::{EitherOrBoth, Itertools};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Window};

use crate::effect::Effect;
use crate::file::{FileFacts, Progress};
use crate::persistent::{self, Shared};
use crate::shelf::{BlockId, Hint, Place, Shelf, hint_of_bytes};
use crate::source::SourceFacts;
use crate::window::{Expiries, Losses, WindowFacts};
use crate::{Content, LookupVersion, Position, Source, Spills, TableId};

/// What the rules need of a definition, which only the boxes can read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Traits {
    #[n(0)]
    pub is_lookup: bool,
    #[n(1)]
    pub window_s: u32,
    /// A row counts once, in whichever files it comes.
    #[n(2)]
    pub has_key: bool,
    #[n(3)]
    pub counts_equal_files: bool,
    /// If it declares its `sources`. From version 3 on.
    #[n(4)]
    #[serde(skip)]
    pub takes_only_announced: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Table {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub definition: String,
    #[n(2)]
    pub is_lookup: bool,
    #[n(3)]
    pub created_at: TableId,
    #[n(4)]
    pub retention_s: Option<u64>,
    #[n(5)]
    pub window_s: u32,
    #[n(6)]
    pub has_key: bool,
    #[n(7)]
    pub counts_equal_files: bool,
    #[n(8)]
    #[serde(skip)]
    pub takes_only_announced: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct TableData {
    #[n(0)]
    pub table: Table,
    /// By the position at which each was replaced.
    #[n(1)]
    pub replaced_definitions: BTreeMap<Position, String>,
    #[cbor(n(2), with = "persistent::map")]
    pub versions: OrdMap<Position, Shared<Version>>,
    #[cbor(n(3), with = "persistent::map")]
    pub sources: OrdMap<Source, SourceFacts>,
    #[n(4)]
    pub shelf: Shelf,
    #[cbor(n(5), with = "persistent::map")]
    pub windows: OrdMap<Window, Shared<WindowFacts>>,
    #[n(6)]
    pub expiries: Expiries,
    /// The first and the last of each run of windows that have expired, and of which no more is known.
    #[n(7)]
    pub expired_runs: BTreeMap<Window, Window>,
    #[cbor(n(8), with = "persistent::map")]
    pub losses: OrdMap<Window, Losses>,
    /// These outlive their windows, so that a query learns of rows that expired under another window.
    #[cbor(n(9), with = "persistent::map")]
    pub spills: OrdMap<Window, Spills>,
    /// Blocks that no kept window needs. They are remembered for a while, in case their files come again.
    #[cbor(n(10), with = "persistent::set")]
    pub spent: OrdSet<BlockId>,
    /// By digest and holder, the table from which each file was withdrawn. This is never forgotten.
    #[cbor(n(11), with = "persistent::map")]
    pub withdrawn: OrdMap<(Digest, Source), TableId>,
    /// The shared files that have live rows: each likeness, whether they are listed by time, their holder and their SHA-256.
    #[cbor(n(12), with = "persistent::set")]
    pub shared: OrdSet<(Digest, bool, Source, Digest)>,
    /// For dropped tables of this name that had withdrawals: when each was dropped, and its windows' digests then.
    #[cbor(n(13), with = "persistent::map")]
    pub former_digests: OrdMap<(TableId, Window), (Position, Digest)>,
    /// From the first to the last window of each load of version 1.
    #[n(20)]
    pub loaded: crate::Spans,
    /// Under version 2, from the first load on. The sources of which an operator has given up loads.
    #[n(21)]
    pub loaders: Option<BTreeMap<Source, Option<crate::older::lost_loads::LostLoads>>>,
    /// By SHA-256: refused files that an operator has given up, and withdrawn content that has come back in doubt.
    #[n(22)]
    pub dismissed: Option<Shared<BTreeSet<Digest>>>,
    /// [`Self::fed_since`] on the grid whose backup was restored. A restore dates all input anew.
    #[n(23)]
    pub fed_before_restore: Option<Window>,
    /// Under version 2, the times of which a loader has said that nothing is missing, each with its end left out.
    #[n(24)]
    pub stated: Option<crate::Spans>,
    /// Of dropped tables of this name, and of this one under version 2.
    #[n(25)]
    pub lost_covers: Option<Shared<crate::lost_covers::LostCovers>>,
    /// From the first load or stated time on.
    #[n(26)]
    pub coverage: Option<Shared<crate::coverage::Coverage>>,
    /// From version 3 on: whether finalizing has made its sources `announced`, which holds until it declares them.
    #[n(27)]
    pub was_fitted_to_announced: Option<bool>,
    /// The last of its windows' [news](Self::note_news).
    #[n(28)]
    pub news_at: Option<Position>,
    /// The last of its windows' `final_at`.
    #[n(33)]
    pub final_at: Option<Position>,
    /// It had one when a source was stopped, whose collector may have moved. From version 4 on.
    #[n(34)]
    pub has_had_spool: Option<bool>,
    #[n(30)]
    pub amnesia: Option<crate::recovery::Amnesia>,
    /// Only from an import until the next `Command::Age`.
    #[n(31)]
    pub untraced: Option<crate::untraced::Undated>,
    #[cbor(skip)]
    pub old_packed: crate::namesakes::OldPackedCache,
    /// During a command: see [`crate::Input::apply_amid_resends`].
    #[cbor(skip)]
    pub is_amid_resends: bool,
    /// The windows that the command under way has changed.

    #[cbor(skip)]
    pub touched: BTreeSet<Window>,
    /// Those of them whose listings it has.

    #[cbor(skip)]
    pub relisted: BTreeSet<Window>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Version {
    #[n(0)]
    pub loaded: LookupVersion,
    /// When the leader first saw it.
    #[n(1)]
    pub unix_ms: Option<i64>,
}

impl TableData {
    /// A file that was read before this may have lost a column that the table now has.
    pub fn defined_at(&self) -> Position {
        self.replaced_definitions.keys().next_back().copied().unwrap_or(self.table.created_at)
    }

    pub fn definition_at(&self, position: Position) -> &str {
        self.replaced_definitions.range(position..).next().map_or(&self.table.definition, |(_, it)| it)
    }

    pub fn window_mut(&mut self, window: Window) -> &mut WindowFacts {
        self.touched.insert(window);
        self.windows.entry(window).or_default()
    }

    /// Retention starts again. For a window that goes by the time, it does not start before the close.
    pub fn renew(&mut self, window: Window, is_by_time: bool) {
        let close_unix_ms = if is_by_time { window.close_unix_ms(self.table.window_s) } else { i64::MIN };
        let facts = self.window_mut(window);
        (facts.is_dated, facts.keep_from_unix_ms) = (false, facts.keep_from_unix_ms.max(close_unix_ms));
    }

    /// A window may have been kept only for the sake of a file that an operator has just given up.
    pub fn await_mended_file(&mut self, window: Window) {
        if self.windows.contains_key(&window) {
            self.renew(window, false);
        }
    }

    /// The blocks with a hint that may have a source's file. A pusher without a name shares those of its box's folders.
    pub fn blocks_of(&self, source: &Source, hint: Hint) -> Vec<BlockId> {
        let own = source.holder();
        let is_meant = |holder: &Source| *holder == own || (source.name == Source::INGEST && holder.node == own.node);
        let blocks = self.shelf.blocks_of_holders(hint, is_meant);
        blocks.sorted_by_key(|&(_, holder)| (*holder != own, holder)).map(|(id, _)| id).collect()
    }

    pub fn find(&mut self, source: &Source, sha256: Digest) -> Option<Place> {
        // What a receipt names is nearly always here, so that costs no search of the manifests.
        let (hint, own) = (hint_of_bytes(sha256), source.holder());
        let near = self.shelf.unsealed_blocks_with(hint).find(|(_, holder)| **holder == own).map(|(id, _)| id);
        near.and_then(|id| self.find_in(id, sha256))
            .or_else(|| self.blocks_of(source, hint).into_iter().find_map(|id| self.find_in(id, sha256)))
    }

    pub fn find_in(&mut self, id: BlockId, sha256: Digest) -> Option<Place> {
        self.shelf.open(id);
        Some(Place(id, self.shelf.files(id).iter().position(|file| file.sha256 == sha256)?))
    }

    /// A new file is put with the source's others of this window.
    pub fn find_or_add(&mut self, source: &Source, sha256: Digest, window: Window) -> Place {
        let place = self.find(source, sha256).unwrap_or_else(|| {
            let progress = if self.is_withdrawn(source, sha256) { Progress::Withdrawn } else { Progress::Awaited };
            let (table, source) = (self.table.created_at, source.clone());
            self.shelf.add(window, FileFacts { table, source, sha256, progress, ..FileFacts::default() })
        });
        self.mention(window, place.0, false);
        let table = self.table.created_at;
        // In a table that was made again, it is the first to bring these bytes.
        if let Some(file) =
            self.shelf.files_mut(place.0).get_mut(place.1).filter(|it| it.table != table || it.is_blank())
            && file.source.holder() == source.holder()
        {
            file.source.clone_from(source);
        }
        place
    }

    pub fn is_withdrawn(&self, source: &Source, digest: Digest) -> bool {
        self.withdrawn.get(&(digest, source.holder())) == Some(&self.table.created_at)
    }

    pub fn file_at(&self, Place(id, index): Place) -> FileFacts {
        let mut file = FileFacts::clone(&self.shelf.files(id)[index]);
        file.catch_up(self.table.created_at, &self.expiries);
        file
    }

    pub fn files_in(&self, blocks: impl IntoIterator<Item = BlockId>) -> impl Iterator<Item = (Place, FileFacts)> {
        blocks.into_iter().flat_map(move |id| {
            self.shelf.files(id).into_owned().into_iter().map(Shared::into_inner).enumerate().map(
                move |(index, mut file)| {
                    file.catch_up(self.table.created_at, &self.expiries);
                    (Place(id, index), file)
                },
            )
        })
    }

    /// Those that have files of these windows, from the holders that are meant. They may have other files too.
    pub fn blocks_in(
        &self,
        windows: impl IntoIterator<Item = Window>,
        is_meant: impl Fn(&Source) -> bool,
    ) -> BTreeSet<BlockId> {
        let mut blocks = BTreeSet::new();
        windows.into_iter().filter_map(|it| self.windows.get(&it)).for_each(|facts| blocks.extend(facts.blocks.keys()));
        blocks.retain(|&id| self.shelf.is_of(id, &is_meant));
        blocks
    }

    /// Changes a file's facts, and every sum by as much as that changes their effects.
    pub fn edit<T>(&mut self, Place(id, index): Place, change: impl FnOnce(&mut FileFacts, &Expiries) -> T) -> T {
        let file = &mut *self.shelf.files_mut(id)[index];
        file.catch_up(self.table.created_at, &self.expiries);
        let (old, old_source, old_progress) = (file.clone(), file.source.clone(), file.progress);
        let old_likenesses = file.likenesses().into_iter().chain(file.row_digest);
        let outcome = change(file, &self.expiries);
        let [old_effects, effects] = crate::change::effects_around(old, file, &self.expiries);
        let (source, progress) = (file.source.clone(), file.progress);

        if progress == Progress::Withdrawn {
            self.withdrawn.extend(file.tombstones().map(|it| ((it, source.holder()), self.table.created_at)));
        } else if old_progress == Progress::Withdrawn {
            file.tombstones().for_each(|it| _ = self.withdrawn.remove(&(it, source.holder())));
        }
        if file.is_shared {
            let with_rows = file.live_parts(&self.expiries).find(|part| part.rows > 0);
            let key = |(likeness, is_by_time)| (likeness, is_by_time, source.holder(), file.sha256);
            old_likenesses.cartesian_product([false, true]).for_each(|it| _ = self.shared.remove(&key(it)));
            let is_by_time = with_rows.map(|part| part.head.is_by_time);
            self.shared
                .extend(file.likenesses().into_iter().chain(file.row_digest).cartesian_product(is_by_time).map(key));
        }
        for (source, progress, sign) in [(source, progress, 1), (old_source, old_progress, -1)] {
            if progress != Progress::Awaited
                && let Some(facts) = self.sources.get_mut(&source)
            {
                facts.own_files = facts.own_files.saturating_add_signed(sign);
            }
        }
        for difference in old_effects.into_iter().merge_join_by(effects, Ord::cmp) {
            match difference {
                EitherOrBoth::Left((window, effect)) => self.tally(window, id, effect, false),
                EitherOrBoth::Right((window, effect)) => self.tally(window, id, effect, true),
                EitherOrBoth::Both(..) => {}
            }
        }
        outcome
    }

    pub fn tally(&mut self, window: Window, block: BlockId, effect: Effect, is_added: bool) {
        let add = |sum: &mut Content, content| if is_added { *sum += content } else { *sum -= content };
        self.touched.insert(window);
        match effect {
            Effect::Mention { is_visited } => self.mention(window, block, is_visited),
            Effect::Stored(segment, node, content) => {
                self.relisted.insert(window);
                let part = self.window_mut(window).segments.entry(segment).or_default();
                add(&mut part.content, content);
                count(&mut part.files_by_box, node, 1, is_added);
            }
            Effect::Known(content) => add(&mut self.expiries.0.entry(window).or_default().known, content),
            Effect::SetAside { segment, previous, rows } => {
                let part = self.window_mut(window).segments.entry(segment).or_default();
                count(&mut part.set_aside_rows, previous, rows, is_added);
            }
            Effect::Removal(removal) => {
                count(&mut self.losses.entry(window).or_default().removals, removal, 1, is_added)
            }
            Effect::Note(source, note) => self.window_mut(window).count_note((source, note), is_added),
        }
    }

    fn mention(&mut self, window: Window, block: BlockId, is_visited: bool) {
        let blocks = &mut self.window_mut(window).blocks;
        let before = blocks.get(&block).copied();
        if before < Some(is_visited) {
            blocks.insert(block, is_visited);
        }
        if before.is_none() {
            self.shelf.blocks[&block].windows += 1;
            self.spent.remove(&block);
        }
    }

    /// Ends a command, and gives the windows that it has changed.
    pub fn settle(&mut self, now: Position) -> BTreeSet<Window> {
        self.shelf.settle(now);
        std::mem::take(&mut self.relisted).into_iter().for_each(|window| self.window_mut(window).changed_at = now);
        std::mem::take(&mut self.touched)
    }
}

pub(crate) fn count<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K, amount: u64, is_added: bool) {
    let before = counts.remove(&key).unwrap_or(0);
    let after = if is_added { before.wrapping_add(amount) } else { before.wrapping_sub(amount) };
    counts.extend((after > 0).then_some((key, after)));
}
