//! The commands by which files and receipts come in, and operators settle what will not.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::content::Progress;
use super::{
    Applied, Delivery, Label, Mending, Position, Refusal, Rejection, Rules, Source, Stamp, State, Verdict, changed,
    check_name,
};

pub const RECEIPT_FILES_MAX: usize = 10_000;
const REASON_CHARS_MAX: usize = 500;
const NO_FILE: &str = "has no file";

/// A stored format: add variants at the end, and never reorder fields. Every digest is the first half of a SHA-256.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intake {
    /// What a box's folder for the table holds. From now on each box of the `grid` is counted on, until it has said that
    /// it has no such folder.
    OpenSpool {
        node: NodeId,
        folders: BTreeSet<String>,
        holds_files: bool,
        grid: Vec<RangeInclusive<NodeId>>,
    },
    /// Of the boxes that have not been heard from, those `without` a folder are no source, and the rest are.
    RollCall {
        presumed: BTreeSet<NodeId>,
        without: BTreeSet<NodeId>,
    },
    Deliver(Delivery),
    Reject {
        source: Source,
        sha256: Digest,
        rejection: Rejection,
    },
    /// The source collected throughout the window, and these files hold its rows. Receipts add up.
    Receipt {
        source: Source,
        window: Window,
        window_s: u32,
        files: Vec<(Digest, String)>,
    },
    /// Takes a file out of later jobs and, if it has not come, off the window's receipts. `file` is a name or a digest.
    Withdraw {
        node: NodeId,
        window: Window,
        file: String,
        by: Stamp,
    },
    /// The window no longer waits for its refused files, nor lacks the input that expired before it was filled again.
    Dismiss {
        window: Window,
        by: Stamp,
    },
    /// Stands in for a source's receipt for one window, or for all that start `before` a time. Without `source`, for
    /// all the box's sources.
    DeclareLost {
        node: NodeId,
        source: Option<String>,
        window: Option<Window>,
        before: Window,
        by: Stamp,
    },
    StopFeeding {
        node: NodeId,
        source: Option<String>,
        by: Stamp,
    },
    /// These parts take the place of the same file's listings from before the table last gained a column.
    Reread(Delivery),
    /// A `Receipt` from a spool. It is refused if the table was made after `seen`, since the log may then not know the
    /// spool's other sources.
    SpooledReceipt {
        source: Source,
        window: Window,
        window_s: u32,
        files: Vec<(Digest, String)>,
        seen: Position,
    },
    /// The source owes receipts from now on, whether or not its box has seen its folder.
    StartFeeding {
        source: Source,
        by: Stamp,
    },
    /// The length of the table's windows, by its definition.
    Calendar {
        window_s: u32,
    },
    /// As `Dismiss`, and the listed rows of those files count beside all that the window has now. So do files that
    /// may be copies.
    KeepRefusedRows {
        window: Window,
        by: Stamp,
    },
    /// Withdraws a refused file, whose listed rows a box has found in another.
    Supersede {
        mending: Mending,
        by: Stamp,
    },
}

impl Intake {
    /// The audit trail's line.
    pub(super) fn describe(&self, table: &str) -> Option<(Stamp, String)> {
        let whom = |node: &NodeId, source: &Option<String>| match source {
            Some(source) => format!("source {source:?} of {node}"),
            None => node.to_string(),
        };
        let (by, what) = match self {
            Self::Withdraw { node, window, file, by } => {
                (by, format!("withdrew file {file:?} of {node} from table {table:?}, window {window}"))
            }
            Self::Dismiss { window, by } => {
                (by, format!("dismissed the refused files of table {table:?}, window {window}"))
            }
            Self::KeepRefusedRows { window, by } => {
                (by, format!("dismissed the refused files of table {table:?}, window {window}, and kept their rows"))
            }
            Self::Supersede { mending: Mending { refused: (node, file), copy: (_, copy), .. }, by } => {
                (by, format!("withdrew file {file:?} of {node} from table {table:?}, since {copy:?} has all its rows"))
            }
            Self::DeclareLost { node, source, window, before, by } => {
                let when = window.map_or(format!("before {before}"), |window| format!("window {window}"));
                (
                    by,
                    format!(
                        "declared lost the readings that {} left out of table {table:?}, {when}",
                        whom(node, source)
                    ),
                )
            }
            Self::StopFeeding { node, source, by } => {
                (by, format!("stopped {} feeding table {table:?}", whom(node, source)))
            }
            Self::StartFeeding { source, by } => (by, format!("had {source} start feeding table {table:?}")),
            _ => return None,
        };
        Some((by.clone(), what))
    }

    /// Whether applying it twice is the same as applying it once.
    pub(crate) fn is_idempotent(&self) -> bool {
        matches!(
            self,
            Self::Deliver(_)
                | Self::Reread(_)
                | Self::Receipt { .. }
                | Self::SpooledReceipt { .. }
                | Self::Reject { .. }
                | Self::RollCall { .. }
        )
    }
}

impl State {
    pub(super) fn take_in(&mut self, table: &str, intake: Intake) -> Verdict {
        if let Intake::SpooledReceipt { seen, .. } = intake {
            self.check_is_of_this_history(seen)?;
        }
        let is_repeatable = matches!(intake, Intake::Withdraw { .. } | Intake::StopFeeding { .. });
        let deed = intake.describe(table).filter(|_| is_repeatable && self.follows(Rules::Second));
        let created_at = self.tables.get(table).map_or(Position::MAX, |data| data.table.created_at);
        let mut is_repeat =
            deed.is_some_and(|(_, what)| self.audit.iter().any(|it| it.position > created_at && it.what == what));
        if let Intake::Withdraw { node, window, file, .. } = &intake
            && let Some(data) = self.tables.get(table)
            && let Some(ledger) = data.ledger.of(*node)
        {
            let also_called = self.also_called(table, *node, file);
            let contents = Vec::from_iter(also_called.iter().filter_map(|&it| Some((it, ledger.content(it)?))));
            let struck_off = ledger.struck_off(*window);
            is_repeat |=
                contents.iter().any(|(key, it)| it.progress == Progress::Withdrawn && struck_off.contains(key));
            if is_repeat {
                data.check_no_namesake(*node, *window, file, |file| contents.iter().any(|it| it.1.is_listed_as(file)))?;
            }
        }
        match self.change_intake(table, intake) {
            // A request that took effect may come again, and then finds nothing to take out.
            Err(Refusal::NotFeeding { .. }) if is_repeat => changed(false),
            Err(Refusal::Invalid(why)) if is_repeat && why.contains(NO_FILE) => changed(false),
            verdict => verdict,
        }
    }

    fn change_intake(&mut self, table: &str, intake: Intake) -> Verdict {
        let (rules, follows_second) = (self.rules(), self.follows(Rules::Second));
        let data = self.windowed_mut(table)?;
        let not_feeding = |node| Refusal::NotFeeding { table: table.to_owned(), node };
        // A box that is only presumed to feed stands for all its folders, which a word about one must not give up.
        if let Intake::DeclareLost { node, source: Some(source), .. }
        | Intake::StopFeeding { node, source: Some(source), .. } = &intake
            && source == Source::SPOOL
            && data.ledger.of(*node).is_some_and(|ledger| ledger.unheard() == Some(true))
        {
            return Err(Refusal::Invalid(format!(
                "{node} has not yet said which sources it has. Leave out the source, to give up all of them"
            )));
        }
        match &intake {
            _ if rules < Rules::Third => {}
            Intake::DeclareLost { node, source, window, before, .. } => {
                data.check_is_no_archive(*node, source.as_deref(), |it| {
                    window.map_or(it < *before, |only| it == only)
                })?;
            }
            Intake::StopFeeding { node, source, .. } => data.check_is_no_archive(*node, source.as_deref(), |_| true)?,
            _ => {}
        }
        match intake {
            Intake::OpenSpool { node, folders, holds_files, grid } => {
                data.check_sources(node, &folders)?;
                data.ledger.of_mut(node).open_spool(&folders, holds_files);
                for other in grid.iter().flat_map(|ids| ids.start().0..=ids.end().0).map(NodeId) {
                    if data.ledger.of(other).is_none_or(|it| it.unheard() == Some(false)) {
                        data.ledger.of_mut(other).presume();
                    }
                }
            }
            Intake::RollCall { presumed, without } => {
                presumed.into_iter().for_each(|node| data.ledger.of_mut(node).presume());
                without.into_iter().for_each(|node| data.ledger.of_mut(node).deny());
            }
            Intake::Deliver(delivery) => return self.deliver(table, delivery),
            Intake::Reread(delivery) => return self.reread(table, delivery),
            Intake::Reject { source, sha256, mut rejection } => {
                data.check_sources(source.node, [&source.name])?;
                rejection.reason = rejection.reason.chars().take(REASON_CHARS_MAX).collect();
                rejection.windows.iter().for_each(|&window| _ = data.windows.entry(window).or_default());
                let ledger = data.ledger.of_mut(source.node);
                if follows_second {
                    ledger.await_anew(sha256, &rejection.name);
                }
                let (earlier, name) = (ledger.rejection(sha256).map(|it| it.name.clone()), rejection.name.clone());
                ledger.reject(&source.name, sha256, rejection);
                earlier.into_iter().for_each(|it| self.note_names(table, source.node, sha256, [&it, &name]));
                self.guard_refused(table, (source.node, sha256));
            }
            Intake::SpooledReceipt { seen, .. } if seen < data.table.created_at => return Err(Refusal::Swept),
            Intake::Receipt { source, window, window_s, files }
            | Intake::SpooledReceipt { source, window, window_s, files, .. } => {
                data.check_sources(source.node, [&source.name])?;
                data.touch(window, window_s, true);
                data.ledger.of_mut(source.node).add_receipt(&source.name, window, files, rules);
                self.replace_archived_copies(table, source.node)?;
            }
            Intake::Withdraw { node, window, file, .. } => return self.withdraw(table, node, window, &file),
            Intake::Supersede { mending, .. } => return self.supersede(table, mending),
            Intake::Dismiss { window, .. } => return self.dismiss(table, window, false),
            Intake::KeepRefusedRows { window, .. } => return self.dismiss(table, window, true),
            Intake::DeclareLost { node, source, window, before, .. } => {
                if !data.ledger.of_mut(node).give_up(source.as_deref(), window, before) {
                    // A stopped source owes nothing, but is still among the feeds while its rows are in doubt.
                    let is_shown = data.ledger.sources_in_doubt().iter().any(|&(it, _)| it == node);
                    return if is_shown { changed(false) } else { Err(not_feeding(node)) };
                }
                // The window gets a record, as by a receipt, even if nothing else ever came for it.
                let is_on_calendar = |it: &Window| data.window_s > 0 && it.start_unix_s % i64::from(data.window_s) == 0;
                let is_unrecorded = |it: &Window| !data.windows.contains_key(it) && !data.tombstones.has_had(*it);
                if let Some(window) = window.filter(|it| follows_second && is_on_calendar(it) && is_unrecorded(it)) {
                    data.touch(window, data.window_s, true);
                }
                self.doubt_files_of_ended_sources(table, node);
            }
            Intake::StartFeeding { source, .. } => {
                data.check_sources(source.node, [&source.name])?;
                data.ledger.of_mut(source.node).announce(&source.name, rules);
                self.replace_archived_copies(table, source.node)?;
            }
            Intake::Calendar { window_s } => data.window_s = window_s,
            Intake::StopFeeding { node, source, by } => {
                let owed_before = self.owed_before(table, &by);
                let did_feed =
                    self.windowed_mut(table)?.ledger.of_mut(node).stop(source.as_deref(), owed_before, rules);
                self.review_after_move(table, node);
                self.doubt_files_of_ended_sources(table, node);
                return if did_feed || source.is_none() { changed(did_feed) } else { Err(not_feeding(node)) };
            }
        }
        Ok(Applied::Changed)
    }

    fn dismiss(&mut self, table: &str, window: Window, keeps_rows: bool) -> Verdict {
        self.check_has_no_equal_files(table, window, keeps_rows)?;
        let mut did_change = match self.rules() {
            Rules::First => false,
            Rules::Second => self.withdraw_mended(table, window)?,
            Rules::Third | Rules::Fourth => self.keep_refused_rows(table, window, keeps_rows)?,
        };
        did_change |= self.keep_equal_files(table, window);
        did_change |= self.accept_refill(table, window);
        did_change |= self.windowed_mut(table)?.ledger.strike_off_refused(window);
        changed(did_change)
    }

    fn withdraw(&mut self, table: &str, node: NodeId, window: Window, file: &str) -> Verdict {
        check_name("a file's name", file)?;
        let also_called = self.also_called(table, node, file);
        let data = self.windowed_mut(table)?;
        let ledger = data.ledger.of(node).ok_or_else(|| Refusal::NotFeeding { table: table.to_owned(), node })?;
        let is_meant = |sha256: Digest, name: &str| {
            Label::gives_digest(file, sha256) || Label::stands_for(file, name, sha256) || also_called.contains(&sha256)
        };
        let listed = data.of_box(window, node);
        // With each, the name of its listing if it has one.
        let mut meant = BTreeSet::new();
        for (sha256, content) in ledger.contents().filter(|(_, content)| content.windows.contains(&window)) {
            let own = listed.iter().filter(|it| content.is_listed_as(it) && is_meant(sha256, &it.name));
            meant.extend(own.map(|it| (sha256, Some(it.name.clone()))));
        }
        let refused = ledger.rejections_in(window).map(|(sha256, rejection)| (sha256, &rejection.name));
        for (sha256, _) in ledger.awaited(window).chain(refused).filter(|(sha256, name)| is_meant(*sha256, name)) {
            if meant.iter().all(|(known, _)| *known != sha256) {
                meant.insert((sha256, None));
            }
        }
        let digests: BTreeSet<_> = meant.iter().map(|(sha256, _)| *sha256).collect();
        if digests.len() != 1 {
            let why = match Vec::from_iter(digests.iter().map(Digest::to_string)) {
                none if none.is_empty() => NO_FILE.to_owned(),
                several => format!("has several files, so give one of the digests {} for", several.join(", ")),
            };
            return Err(Refusal::Invalid(format!("in window {window}, {node} {why} {file:?}")));
        }
        for (sha256, listing) in meant {
            match listing {
                Some(name) => self.withdraw_listing(table, node, sha256, window, &name)?,
                None => self.withdraw_unlisted(table, node, sha256, window)?,
            }
        }
        Ok(Applied::Changed)
    }

    /// A file that has not come, or not yet for this window, must not count if it turns up.
    pub(super) fn withdraw_unlisted(
        &mut self,
        table: &str,
        node: NodeId,
        sha256: Digest,
        window: Window,
    ) -> Result<(), Refusal> {
        let follows_second = self.follows(Rules::Second);
        let ledger = self.windowed_mut(table)?.ledger.of_mut(node);
        ledger.strike_off(window, sha256);
        if follows_second && ledger.expect(sha256).is_some_and(|it| it.progress == Progress::Awaited) {
            ledger.windows_awaiting(sha256).into_iter().for_each(|other| ledger.strike_off(other, sha256));
            self.withdraw_listing(table, node, sha256, window, "")?;
        }
        Ok(())
    }
}
