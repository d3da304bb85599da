//! The facts about a window, and the sums of what its files mean for it.

use std::collections::{BTreeMap, BTreeSet};

use imbl::OrdMap;
use minicbor::{Decode, Encode};
use xorcast_model::{Digest, NodeId, SegmentId, Window};

use crate::effect::Note;
use crate::listing::Part;
use crate::persistent::Shared;
use crate::shelf::BlockId;
use crate::vouchers::Vouchers;
use crate::{Content, Position, Source, persistent, was_recovered_between};

/// A window that is kept. All of this goes when it expires. A copy shares all that grows with the sources.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct WindowFacts {
    #[n(0)]
    pub vouchers: Vouchers,
    /// When a listing last began or ended.
    #[n(1)]
    pub changed_at: Position,
    /// When it last got a new file with rows.
    #[n(2)]
    pub grew_at: Position,
    /// Retention counts from this time, once the leader has dated the window's last change.
    #[n(3)]
    pub keep_from_unix_ms: i64,
    #[n(4)]
    pub is_dated: bool,
    /// An operator has said that it was filled again after it expired.
    #[n(5)]
    pub is_called_refilled: bool,

    /// The rest are sums over files.
    #[n(6)]
    pub segments: BTreeMap<SegmentId, Shared<SegmentPart>>,
    #[cbor(n(7), with = "persistent::map")]
    pub notes: OrdMap<(Source, Note), u64>,
    /// Where its files are, and whether to visit those when it expires.
    #[cbor(n(8), with = "persistent::map")]
    pub blocks: OrdMap<BlockId, bool>,
    /// A load has rows of it.
    #[n(9)]
    pub is_loaded: bool,
    /// Only version 2 has these two.
    #[n(10)]
    pub links: Option<crate::older::coverage::Links>,
    /// It waits for these, in place of loaded files that were withdrawn. Never empty.
    #[n(12)]
    pub replacements: Option<BTreeSet<crate::older::withdrawn_loads::Replacement>>,
    /// See [`crate::wide_files`]. From version 3 on.
    #[n(13)]
    pub wide_files: Option<u64>,
    /// It has had a file that only another window's receipt named. Version 1 does not say.
    #[n(20)]
    pub has_had_strays: Option<bool>,
    /// The rows that were refused of each stream. Versions before 3 count them with its files.
    #[n(21)]
    pub skipped: Option<BTreeMap<Source, crate::skipped::Skipped>>,
    /// See [`crate::table::TableData::note_news`]. From version 3 on.
    #[n(22)]
    pub news_at: Option<Position>,
    /// When a scheduled job for it first lacked nothing. From version 3 on.
    #[n(23)]
    pub final_at: Option<Position>,
}

/// Who has said that a source's files of a window are all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Voucher {
    #[n(0)]
    Receipt,
    #[n(1)]
    Operator,
    /// One that may leave out files of a [lost folder](crate::lost_spool). It needs an operator's word.
    #[n(2)]
    UnprovenReceipt,
    /// Such a one, with that word.
    #[n(3)]
    AcceptedReceipt,
    /// One that came through another box, and shows less than an earlier one did. A whole one takes its place.
    #[n(4)]
    PartialReceipt,
}

impl Voucher {
    pub fn with_operators_word(self) -> Self {
        if self.is_in_doubt() { Self::AcceptedReceipt } else { self }
    }

    pub fn is_in_doubt(self) -> bool {
        matches!(self, Self::UnprovenReceipt | Self::PartialReceipt)
    }
}

/// The live listings of one window that one segment took in.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct SegmentPart {
    #[n(0)]
    pub content: Content,
    #[n(1)]
    pub files_by_box: BTreeMap<NodeId, u64>,
    /// By the window before this in which their files have rows.
    #[n(2)]
    pub set_aside_rows: BTreeMap<Option<Window>, u64>,
}

impl WindowFacts {
    pub fn count_note(&mut self, key: (Source, Note), is_added: bool) {
        match self.notes.get(&key).unwrap_or(&0).wrapping_add_signed(if is_added { 1 } else { -1 }) {
            // An emptied map would keep a node.
            0 if self.notes.len() == 1 && self.notes.contains_key(&key) => self.notes = OrdMap::new(),
            0 => _ = self.notes.remove(&key),
            count => _ = self.notes.insert(key, count),
        }
    }

    pub fn stored(&self) -> Content {
        self.segments.values().map(|part| part.content).sum()
    }

    pub fn has_begun(&self) -> bool {
        self.changed_at > 0 || !self.vouchers.is_empty()
    }

    pub fn has_voucher(&self, voucher: Voucher) -> bool {
        self.vouchers.values().any(|&it| it == voucher)
    }
}

/// What stays of a window that has expired, or gone with its table.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Expiry {
    /// Each time that it did, in order.
    #[n(0)]
    pub at: Vec<Position>,
    /// It had some input in this table. Without that mark, a straggler that reopened it would pass for all of it.
    #[n(1)]
    pub had_begun: bool,
    /// The most that it has had when it was whole.
    #[n(2)]
    pub rows: Option<u64>,
    /// A sum over the files that it had when it last expired whole, which came after `known_from`, and all since.
    #[n(3)]
    pub known: Content,
    #[n(4)]
    pub known_from: Position,
    /// When one of its files was first forgotten, and the last expiry that has lost any so.
    #[n(5)]
    pub forgotten: Option<(Position, Position)>,
    /// When a file was withdrawn from `known`, which had all of `rows` until then. Version 1 does not say.
    #[n(6)]
    pub thinned_at: Option<Position>,
    /// Under version 2, if it had loads, the windows that they had before and after it. The next load may come later than the retention.
    #[n(7)]
    pub linked: Option<Vec<Window>>,
    /// Whether its own receipts named all its files, so that they can prove a refill. Version 1 does not say.
    #[n(20)]
    pub was_all_named: Option<bool>,
    /// Whether `known` has dropped a file that a refill lacked, and which a result may still hold.
    #[n(21)]
    pub was_refilled_short: Option<bool>,
    /// When it had expired before the last such refill. From version 3 on.
    #[n(22)]
    pub short_since: Option<Position>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub struct Expiries(#[cbor(n(0), with = "persistent::map")] pub OrdMap<Window, Expiry>);

impl Expiries {
    pub fn get(&self, window: Window) -> Option<&Expiry> {
        self.0.get(&window)
    }

    /// When a window first expired after a position.
    pub fn after(&self, window: Window, position: Position) -> Option<Position> {
        self.get(window)?.at.iter().copied().find(|&at| at > position)
    }

    pub fn has_taken(&self, part: &Part) -> bool {
        self.after(part.window, part.head.added_at).is_some()
    }

    /// When it stopped counting.
    pub fn end_of(&self, part: &Part) -> Option<Position> {
        part.head.ended_at.into_iter().chain(self.after(part.window, part.head.added_at)).min()
    }

    pub fn is_live(&self, part: &Part) -> bool {
        self.end_of(part).is_none()
    }
}

/// What has been taken from a window other than by expiry. Its results outlive it, and so does this.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Losses {
    /// A sum over files.
    #[n(0)]
    pub removals: BTreeMap<Removal, u64>,
    /// When a file was last withdrawn.
    #[n(1)]
    pub withdrawn_at: Position,
    /// A forced recovery gave up some of its input, and no operator has said since that it is whole.
    #[n(2)]
    pub is_lost: bool,
    /// Of jobs that read it in a history that was given up, so that nobody knows which files they hold.
    #[n(3)]
    pub lost_pins: BTreeSet<Position>,
    /// When listings that had been written off came again, by their digest. Version 1 does not say.
    #[n(4)]
    pub returns: Option<BTreeSet<(Digest, Position)>>,
    /// When listings were written off that had come again after an expiry, by their digest. From version 3 on.
    #[n(5)]
    pub lost_refills: Option<BTreeSet<(Digest, Position)>>,
    /// For each file that came into doubt because its copy was withdrawn, when it was listed, when that was, and its segment.
    #[n(10)]
    pub suspects: Option<BTreeSet<(Position, Position, SegmentId)>>,
}

/// Rows that counted between two positions, and were withdrawn or written off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Removal {
    #[n(0)]
    pub(crate) from: Position,
    #[n(1)]
    pub(crate) until: Position,
    #[n(2)]
    pub(crate) segment: SegmentId,
    #[n(3)]
    pub(crate) rows: u64,
    #[n(4)]
    pub(crate) withdrawn_at: Option<Position>,
    #[n(5)]
    pub(crate) digest: Digest,
}

impl Removal {
    pub(crate) fn counted_at(&self, pin: Position) -> bool {
        // A withdrawal that a forced recovery lost held for the rest of its own history, until it was recalled.
        let was_withdrawn = self.withdrawn_at.is_some_and(|at| at < pin && !was_recovered_between(at, pin));
        self.from < pin && pin <= self.until && !was_withdrawn
    }
}
