//! What must outlive the log, because results would be final and wrong without it.
//!
//! Most of an operator's words let a result go. If a forced recovery loses one, the result waits again. Those that hold a
//! result back, a withdrawal and a source that was announced, are kept by every box, which hands them in after a recovery.
//! A pusher has no folder by which its box could tell of it again, so that box keeps word of its first receipt.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::content::Progress;
use super::recovery::recovery_stamp;
use super::{Command, Intake, PAGE_ITEMS_MAX, Position, Refusal, Source, State, Verdict, changed, is_query_id};

/// A stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Caution {
    pub(super) table: String,
    /// The audit trail's line, by which a repeat of the request is known, and its time.
    pub(super) deed: (String, i64),
    pub(super) word: Word,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Word {
    Feeds(Source),
    /// All that is withdrawn from one box's part of a window, and the jobs that may hold it.
    Withdrawn {
        table_created_at: Position,
        window: Window,
        files: Vec<WithdrawnFile>,
        void_jobs: Vec<String>,
    },
    Pushes(NodeId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct WithdrawnFile {
    pub(super) source: Source,
    pub(super) sha256: Digest,
    /// The names of pushed files with the same bytes, which still count.
    pub(super) twins: Vec<String>,
}

impl State {
    /// For a command that has been applied, be it as a repeat.
    pub fn caution_after(&self, command: &Command) -> Option<Caution> {
        let Command::Intake { table, intake } = command.change() else { return None };
        let word = match intake {
            Intake::StartFeeding { source, .. } => Word::Feeds(source.clone()),
            Intake::Withdraw { node, window, .. } => self.withdrawn_from(table, *node, *window)?,
            Intake::Receipt { source, window, .. } if self.is_first_push(table, source, *window) => {
                let deed = (format!("found that {source} feeds table {table:?}"), 0);
                return Some(Caution { table: table.clone(), deed, word: Word::Pushes(source.node) });
            }
            _ => return None,
        };
        let (by, what) = intake.describe(table)?;
        Some(Caution { table: table.clone(), deed: (what, by.unix_ms), word })
    }

    fn is_first_push(&self, table: &str, source: &Source, window: Window) -> bool {
        let mut own =
            self.tables.get(table).and_then(|data| data.ledger.of(source.node)).into_iter().flat_map(|it| it.sources());
        source.name == Source::INGEST
            && own.any(|it| !it.is_spool() && it.receipts.is_some_and(|(first, _)| first == window))
    }

    fn withdrawn_from(&self, table: &str, node: NodeId, window: Window) -> Option<Word> {
        let data = self.tables.get(table)?;
        let (ledger, listed) = (data.ledger.of(node)?, data.of_box(window, node));
        let (mut files, mut first_added) = (Vec::new(), Position::MAX);
        for (sha256, content) in ledger.struck_off(window).into_iter().filter_map(|it| Some((it, ledger.content(it)?)))
        {
            let former = data.former_holdings([window], |it| it.node == node && content.is_listed_as(it));
            let added = former.values().flatten().map(|holding| holding.pins.start).min();
            if content.progress == Progress::Withdrawn || (added.is_some() && !content.is_split) {
                let twins = listed.iter().filter(|it| content.is_listed_as(it)).map(|it| it.name.clone()).collect();
                files.push(WithdrawnFile {
                    source: Source::new(node, &ledger.source(content.source).name),
                    sha256,
                    twins,
                });
                first_added = first_added.min(added.unwrap_or(Position::MAX));
            }
        }
        let void = self.additions.withdrawn_input.range(first_added..).rev().map(|&it| self.jobs.at(it).id.clone());
        let void_jobs = void.filter(|id| !is_query_id(id)).take(PAGE_ITEMS_MAX).collect();
        Some(Word::Withdrawn { table_created_at: data.table.created_at, window, files, void_jobs })
    }

    pub(super) fn recall(&mut self, key: Digest, Caution { table, deed: (what, unix_ms), word }: Caution) -> Verdict {
        if !self.additions.recalled.insert(key) {
            return changed(false);
        }
        match word {
            Word::Feeds(source) => {
                let rules = self.rules();
                let ledger = match self.tables.get_mut(&table) {
                    Some(data) if data.table.is_lookup => return changed(false),
                    Some(data) => &mut data.ledger,
                    None => self.additions.dropped_sources.entry(table).or_default(),
                };
                ledger.of_mut(source.node).announce(&source.name, rules);
            }
            Word::Pushes(node) => {
                let rules = self.rules();
                let Ok(data) = self.windowed_mut(&table) else { return changed(false) };
                data.ledger.of_mut(node).announce(Source::INGEST, rules);
            }
            Word::Withdrawn { table_created_at, window, files, void_jobs } => {
                for id in void_jobs {
                    // Its result, if a box has it, takes this place.
                    self.retire_id(id.clone());
                    self.additions.withdrawn_input.extend(self.jobs.get(&id).map(|job| job.pin.position));
                }
                // Withdrawals go with their table.
                if self.tables.get(&table).is_none_or(|data| data.table.created_at != table_created_at) {
                    return changed(true);
                }
                files.into_iter().try_for_each(|file| self.withdraw_again(&table, window, file))?;
            }
        }
        self.record(recovery_stamp(unix_ms), what);
        changed(true)
    }

    /// The file that took its place may have been lost too, so its windows wait for an operator.
    fn withdraw_again(&mut self, table: &str, window: Window, file: WithdrawnFile) -> Result<(), Refusal> {
        let (WithdrawnFile { source: Source { node, name }, sha256, twins }, data) = (file, self.windowed_mut(table)?);
        let content = data.ledger.of(node).and_then(|ledger| ledger.content(sha256)).unwrap_or_default();
        let windows =
            BTreeSet::from_iter(content.windows.iter().copied().filter(|&it| content.is_split || it == window));
        let listings = data.of_box_in(&windows, node, |it| content.is_listed_as(it) && !twins.contains(&it.name));
        if listings.is_empty() {
            if content.progress != Progress::Awaited || !twins.is_empty() {
                return Ok(());
            }
            let ledger = data.ledger.of_mut(node);
            let known = ledger.all_sources().find(|(_, source)| source.name == name).map(|(index, _)| index);
            let index = known.unwrap_or_else(|| ledger.hear_from(&name));
            ledger.update(sha256, index, |_| {});
            self.withdraw_unlisted(table, node, sha256, window)?;
        }
        // A spooled file goes from all its windows at once.
        for (window, file) in listings.iter().take(if content.is_split { 1 } else { listings.len() }) {
            self.withdraw_listing(table, node, sha256, *window, &file.name)?;
        }
        self.lose_input(table, windows.into_iter().chain([window]));
        Ok(())
    }

    /// A box tells of its own folders, and one that is down cannot tell again. So each is counted on until it has.
    pub(super) fn call_the_roll_again(&mut self, key: Digest, grid: &BTreeSet<NodeId>) -> Verdict {
        let is_new = self.additions.recalled.insert(key);
        for data in self.tables.values_mut().filter(|data| is_new && data.ledger.expects_receipts()) {
            grid.iter().for_each(|&node| data.ledger.of_mut(node).presume_again());
        }
        changed(is_new)
    }
}
