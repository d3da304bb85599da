//! The commands by which files and receipts come in, and operators settle what will not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, NodeId, Object, ObjectId, SegmentId, Window};

use crate::dismissal::list;
use crate::table::TableData;
use crate::{
    Applied, File, FolderIds, Hindrance, MeantFile, Position, Rule, Rules, Source, Stamp, Verdict, Whom, Word, changed,
};

/// Every `sha256` is the first half of one. `via` is the box that a source's word came through.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
#[expect(clippy::large_enum_variant, reason = "most are deliveries")]
pub enum Intake {
    /// What a box's folder for the table holds. From now on each box of the `grid` is counted on, until it has said that
    /// it has no such folder.
    #[n(0)]
    OpenSpool {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        folders: BTreeMap<String, Folder>,
        #[n(2)]
        holds_files: bool,
        #[n(3)]
        grid: Vec<RangeInclusive<NodeId>>,
        /// The table's folder was not made together with a folder inside it. Version 3 takes no notice of it.
        #[n(4)]
        has_stood_alone: bool,
        /// Version 1 takes no notice of them.
        #[n(5)]
        ids: Option<FolderIds>,
    },
    /// Of the boxes that have not been heard from, those `without` a folder are no source, and the rest are.
    #[n(1)]
    RollCall {
        #[n(0)]
        presumed: BTreeSet<NodeId>,
        #[n(1)]
        without: BTreeSet<NodeId>,
    },
    /// These boxes have said that they have no folder. From version 3 on.
    #[n(46)]
    Denials {
        #[n(0)]
        boxes: Vec<RangeInclusive<NodeId>>,
        #[n(1)]
        denial: crate::Denial,
    },
    #[n(2)]
    Deliver(#[n(0)] Delivery),
    #[n(3)]
    Reject {
        #[n(0)]
        source: Source,
        #[n(1)]
        via: NodeId,
        #[n(2)]
        sha256: Digest,
        #[n(3)]
        rejection: Rejection,
    },
    /// The source collected throughout the window, and these files hold its rows. Receipts add up. It is refused if the
    /// table was made after `seen`, since the log may then not know the spool's other sources.
    #[n(4)]
    Receipt {
        #[n(0)]
        source: Source,
        #[n(1)]
        via: NodeId,
        #[n(2)]
        window: Window,
        #[n(3)]
        files: Vec<(Digest, String)>,
        #[n(4)]
        is_pushed: bool,
        #[n(5)]
        seen: Position,
    },
    /// Takes a file out of later jobs and, if it has not come, off the receipts. `file` is a name or a digest.
    #[n(5)]
    Withdraw {
        #[n(0)]
        whom: Whom,
        #[n(1)]
        window: Window,
        #[n(2)]
        file: String,
        #[n(3)]
        by: Stamp,
    },
    /// The window no longer waits for its refused files, nor for input that expired or was lost before it was filled
    /// again. With `keep_rows`, the rows of its files in doubt count.
    #[n(6)]
    Dismiss {
        #[n(0)]
        window: Window,
        #[n(1)]
        keep_rows: bool,
        #[n(2)]
        by: Stamp,
    },
    /// The same for just these files, from version 2 on. With `calls_refilled` it is also for input that expired or was lost.
    #[n(11)]
    DismissFiles {
        #[n(0)]
        window: Window,
        #[n(1)]
        files: Vec<(MeantFile, Hindrance)>,
        #[n(2)]
        calls_refilled: bool,
        #[n(3)]
        by: Stamp,
    },
    /// Stands in for the receipts for one window, or for all that start `before` a time.
    #[n(7)]
    DeclareLost {
        #[n(0)]
        whom: Whom,
        #[n(1)]
        window: Option<Window>,
        #[n(2)]
        before: Window,
        #[n(3)]
        by: Stamp,
    },
    /// The rows of a withdrawn load, given by name or digest, are lost: in one window, or in all. From version 3 on.
    #[n(47)]
    GiveUpLoad {
        #[n(0)]
        source: Source,
        #[n(1)]
        file: String,
        #[n(2)]
        window: Option<Window>,
        #[n(3)]
        by: Stamp,
    },
    /// The source owes receipts from now on, whether or not a box has seen its folder.
    #[n(8)]
    StartFeeding {
        #[n(0)]
        source: Source,
        #[n(1)]
        by: Stamp,
    },
    #[n(9)]
    StopFeeding {
        #[n(0)]
        whom: Whom,
        #[n(1)]
        by: Stamp,
    },
    /// Later jobs do without the segment's listings in these windows that have a `lost` object.
    #[n(10)]
    WriteOff {
        #[n(0)]
        segment: SegmentId,
        #[n(1)]
        windows: BTreeSet<Window>,
        #[n(2)]
        lost: BTreeSet<ObjectId>,
        #[n(3)]
        by: Stamp,
    },
    /// A box's word on a stream, with no rows. It goes by the definition at `seen`.
    #[n(20)]
    Stream {
        #[n(0)]
        source: Source,
        #[n(1)]
        via: NodeId,
        #[n(2)]
        word: Word,
        #[n(3)]
        seen: Position,
    },
    /// Lists these files together. A long one comes as it would in several entries.
    #[n(22)]
    Load {
        #[n(0)]
        files: Vec<Delivery>,
        #[n(1)]
        by: Stamp,
    },
    /// A load that takes the place of its source's withdrawn files, each given by name or digest. From version 3 on.
    #[n(45)]
    Replacement {
        #[n(0)]
        load: Box<Intake>,
        #[n(1)]
        replaced: Vec<String>,
    },
    /// A loader says that no rows are missing in this time. From version 2 on.
    #[n(44)]
    VouchForSpan {
        #[n(0)]
        span: std::ops::Range<Window>,
        #[n(1)]
        by: Stamp,
    },
    /// Stands in for every receipt and file that is still owed for the windows that start `before` a time.
    #[n(21)]
    GiveUp {
        #[n(0)]
        before: Window,
        #[n(1)]
        by: Stamp,
    },
    /// A receipt that also names the source's other files of its window, if their lines have this digest.
    #[n(40)]
    ShortReceipt {
        #[n(0)]
        receipt: Box<Intake>,
        #[n(1)]
        left_out: Digest,
    },
}

/// A folder inside a table's folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Folder {
    #[n(0)]
    pub has_files: bool,
    #[n(1)]
    pub has_receipt: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Route {
    /// Each row goes into the window of its time, and the file is its bytes.
    #[default]
    #[n(0)]
    Spooled,
    /// All of it goes into one window. It is also its name, because a user who names two files means both.
    #[n(1)]
    Pushed,
    #[n(2)]
    PushedByTime,
    /// The same, by a load.
    #[n(3)]
    Loaded,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Delivery {
    #[n(0)]
    pub source: Source,
    #[n(1)]
    pub via: NodeId,
    #[n(2)]
    pub sha256: Digest,
    #[n(3)]
    pub blake3: Digest,
    #[n(4)]
    pub route: Route,
    /// For a push, the window that it names.
    #[n(5)]
    pub arrived_in: Window,
    /// The file's rows, in order of window.
    #[cbor(n(6), with = "crate::listing::delivered")]
    pub parts: Vec<(Window, File)>,
    /// A long file takes several entries, newest windows first. This is the first window of the one before.
    #[n(7)]
    pub listed_from: Option<Window>,
    /// With these parts, all of the file is in. Only then is it acknowledged.
    #[n(8)]
    pub is_complete: bool,
    /// Why too many of its rows are bad.
    #[n(9)]
    pub flaw: Option<String>,
    /// Rows of the file that belong to no window.
    #[n(10)]
    pub set_aside_rows: u64,
    /// Then it takes the place of its listings from before the table was last altered.
    #[n(11)]
    pub has_optional_column: bool,
    /// A position that the log had reached before the objects were stored. It shows that this is no stale repeat of a
    /// listing that has since been dropped, and whose objects may have been swept.
    #[n(12)]
    pub stored_after: Position,
    /// Objects of an earlier delivery that their keepers do not confirm. The new ones take their place.
    #[n(13)]
    pub replaces: BTreeSet<ObjectId>,
    /// For a stream's file. The box made it, so it is whole, and no receipt need name it.
    #[n(14)]
    pub word: Option<Word>,
    /// The SHA-256 of a compressed file's content.
    #[n(15)]
    pub unpacked: Option<Digest>,
    /// It was read as the [`crate::FirstReading`] at this position says, and not by the table's present options.
    #[n(16)]
    pub read_at: Option<Position>,
    /// See [`xorcast_model::engine::FileRead::row_digest`]. Version 1 has none.
    #[n(17)]
    pub row_digest: Option<Digest>,
    /// What a loaded file's `unpacked` was while the table had fewer of its folders' columns. Version 1 has none.
    #[n(24)]
    pub former_contents: Option<Vec<Digest>>,
}

impl Delivery {
    /// All of a sound, plain file, as yet without rows.
    pub fn new(
        source: Source,
        via: NodeId,
        route: Route,
        [sha256, blake3]: [Digest; 2],
        arrived_in: Window,
        stored_after: Position,
    ) -> Self {
        Self {
            source,
            via,
            sha256,
            blake3,
            route,
            arrived_in,
            parts: Vec::new(),
            listed_from: None,
            is_complete: true,
            flaw: None,
            set_aside_rows: 0,
            has_optional_column: false,
            stored_after,
            replaces: BTreeSet::new(),
            word: None,
            unpacked: None,
            read_at: None,
            row_digest: None,
            former_contents: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Delivered {
    #[n(0)]
    pub is_new: bool,
    #[n(1)]
    pub was_reread: bool,
    /// The objects of earlier deliveries that stand for this one. Listed is not stored: ask their keepers.
    #[n(2)]
    pub earlier: Vec<Object>,
    /// Another pushed file of the window that has the same bytes. Both count.
    #[n(3)]
    pub twin: Option<String>,
    /// For a stream: the boxes that may hold its rows, and do not seem to know how far it has come.
    #[n(4)]
    pub lagging: Vec<NodeId>,
    /// With this file its source has come to owe a receipt for every window.
    #[n(5)]
    pub starts_debt: bool,
}

/// A file that a box could not read.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Rejection {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub reason: String,
    /// Where its rows probably belong. This only decides where it is shown until a receipt comes.
    #[n(2)]
    pub windows: BTreeSet<Window>,
    /// The SHA-256 of a compressed file's content, from version 2 on.
    #[n(3)]
    pub unpacked: Option<Digest>,
}

impl Intake {
    pub(crate) fn describe(&self, table: &str) -> Option<(&Stamp, String)> {
        let in_full = |whom: &Whom| match whom {
            Whom::Source(Source { node: Some(node), name }) => format!("source {name:?} of {node}"),
            whom => whom.to_string(),
        };
        Some(match self {
            Self::Withdraw { whom, window, file, by } => {
                (by, format!("withdrew file {file:?} of {} from table {table:?}, window {window}", in_full(whom)))
            }
            Self::Dismiss { window, keep_rows, by } => {
                let kept = if *keep_rows { ", and kept their rows" } else { "" };
                (by, format!("dismissed the refused files of table {table:?}, window {window}{kept}"))
            }
            Self::DismissFiles { window, files, by, .. } => {
                let mut line = format!("dismissed the refused files of table {table:?}, window {window}");
                for (verb, is_refused) in [("gave up", true), ("kept the rows of", false)] {
                    let own =
                        list(files.iter().filter(|it| (it.1 == Hindrance::Refused) == is_refused).map(|it| &it.0));
                    line.extend((!own.is_empty()).then(|| format!(", and {verb} {own}")));
                }
                (by, line)
            }
            Self::DeclareLost { whom, window, before, by } => {
                let (whom, when) =
                    (in_full(whom), window.map_or(format!("before {before}"), |it| format!("window {it}")));
                (by, format!("declared lost the readings that {whom} left out of table {table:?}, {when}"))
            }
            Self::GiveUpLoad { source, file, window, by } => {
                let when = window.map(|it| format!(", window {it}")).unwrap_or_default();
                (by, format!("declared lost the rows of withdrawn file {file:?} of {source} in table {table:?}{when}"))
            }
            Self::Load { files, by } => {
                let rows: u64 = files.iter().flat_map(|it| &it.parts).map(|(_, file)| file.rows).sum();
                (by, format!("loaded {rows} rows into table {table:?}, as {:?}", files.first()?.source.name))
            }
            Self::Replacement { load, replaced } => {
                load.describe(table).map(|(by, what)| (by, format!("{what}, in place of {replaced:?}")))?
            }
            Self::VouchForSpan { span, by } => {
                (by, format!("said that table {table:?} has all its loads from {} to {}", span.start, span.end))
            }
            Self::GiveUp { before, by } => {
                (by, format!("declared lost the readings that table {table:?} still lacked, before {before}"))
            }
            Self::StartFeeding { source, by } => (by, format!("had {source} start feeding table {table:?}")),
            Self::StopFeeding { whom, by } => (by, format!("stopped {} feeding table {table:?}", in_full(whom))),
            Self::WriteOff { segment: SegmentId(segment), windows, by, .. } => {
                let (first, last) = (windows.first()?, windows.last()?);
                (by, format!("wrote off the lost files of segment {segment} in table {table:?}, {first} to {last}"))
            }
            _ => return None,
        })
    }
}

impl TableData {
    pub fn take_in(&mut self, intake: Intake, rules: Rules, now: Position) -> Verdict {
        match intake {
            Intake::OpenSpool { node, folders, holds_files, grid, has_stood_alone, ids } => {
                let all_ids = ids.clone().filter(|_| rules.has(Rule::PinnedDoubts) && !self.takes_only_announced());
                if let Some(ids) = &all_ids {
                    self.check_sources(&Vec::from_iter(folders.keys().map(|name| Source::new(node, name))))?;
                    self.note_lost_undecided(node, ids, now);
                }
                let sources = match self.takes_only_announced() {
                    true => self.open_announced_spool(node, &folders, rules),
                    false => self.open_spool(node, &folders, holds_files, has_stood_alone, rules)?,
                };
                all_ids.iter().for_each(|ids| self.note_undecided(node, ids));
                ids.filter(|_| rules.has(Rule::OwedReceipts))
                    .into_iter()
                    .for_each(|ids| self.note_folders(node, ids, rules, now));
                if !self.takes_only_announced() {
                    grid.iter().flat_map(|ids| ids.start().0..=ids.end().0).for_each(|id| self.presume(NodeId(id)));
                }
                Ok(Applied::Sources(sources))
            }
            Intake::RollCall { mut presumed, without } => {
                presumed.retain(|_| !self.takes_only_announced());
                presumed.iter().filter(|_| rules.has(Rule::OwedReceipts)).for_each(|&node| self.presume_again(node));
                presumed.into_iter().for_each(|node| self.presume(node));
                without.into_iter().for_each(|node| self.deny(node));
                changed(true)
            }
            Intake::Denials { boxes, denial } => {
                self.note_denials(&boxes, denial);
                changed(true)
            }
            Intake::Deliver(delivery) => self.deliver(delivery, rules, now).map(Applied::Delivered),
            Intake::Reject { source, via, sha256, rejection } => {
                self.reject(&source, via, sha256, rejection, rules, now)
            }
            Intake::Receipt { source, via, window, files, is_pushed, seen } => {
                crate::recovery::check_seen(seen, self.table.created_at, now)?;
                self.check_sources([&source])?;
                if !is_pushed {
                    self.check_may_spool(&source)?;
                }
                self.hear_from(&source, Some(via), !is_pushed);
                self.add_receipt(&source, window, files, is_pushed, rules, now);
                changed(true)
            }
            Intake::ShortReceipt { receipt, left_out } => {
                let receipt = self.lengthen(*receipt, left_out).ok_or(crate::Refusal::NeedsWholeReceipt)?;
                self.take_in(receipt, rules, now)
            }
            Intake::Withdraw { whom, window, file, .. } => self.withdraw(&whom, window, &file, rules, now),
            Intake::Dismiss { window, keep_rows, .. } => self.dismiss(window, keep_rows, rules, now),
            Intake::DismissFiles { window, files, calls_refilled, .. } => {
                self.dismiss_files(window, &files, calls_refilled, now)
            }
            Intake::DeclareLost { whom, window, before, .. } => {
                self.declare_all_lost(&whom, window, before, rules, now)
            }
            Intake::GiveUpLoad { source, file, window, .. } => self.give_up_load(&source, &file, window),
            Intake::StartFeeding { source, .. } => {
                self.check_sources([&source])?;
                self.hear_from(&source, None, true);
                changed(true)
            }
            Intake::Stream { source, via, word, seen } => {
                crate::recovery::check_seen(seen, self.defined_at(), now)?;
                self.check_sources([&source])?;
                let lagging = self.hear_word(&source, via, word, rules, now);
                Ok(Applied::Delivered(Delivered { lagging, ..Delivered::default() }))
            }
            Intake::Load { files, .. } => self.load(files, &[], rules, now).map(Applied::Delivered),
            Intake::Replacement { load, replaced } => match *load {
                Intake::Load { files, .. } => self.load(files, &replaced, rules, now).map(Applied::Delivered),
                _ => Err(crate::Refusal::Invalid("only a load can replace a file".into())),
            },
            Intake::VouchForSpan { span, by } => self.vouch_for_span(span, by.unix_ms, rules),
            Intake::GiveUp { before, .. } => self.give_up(before, rules, now),
            Intake::StopFeeding { whom, by } => self.stop_feeding(&whom, by.unix_ms, rules, now),
            Intake::WriteOff { segment, windows, lost, .. } => self.write_off(segment, &windows, &lost, rules, now),
        }
    }
}
