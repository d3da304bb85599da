//! How the rules of the log change, while every old entry still does what it did.
//!
//! A leader writes [`Rules::LATEST`] into its log before it serves. Each changed rule asks [`State::follows`], and keeps
//! its old branch for the entries before that one. Whatever earlier rules left undone is mended by that entry, and never
//! on loading, or a voter that replays would differ from one that loads a snapshot.
//!
//! To change a rule of a program whose data is kept: add a variant to [`Rules`], move `LATEST`, and give it an arm in
//! `adopt_rules`. New state is a field of [`Additions`], and a variant of [`Addition`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::equal_files::EqualFiles;
use super::former_files::FormerFiles;
use super::gone_files::GoneFiles;
use super::ledger::Ledger;
use super::other_names::FileNames;
use super::refused_rows::RefusedRows;
use super::{Position, State, Verdict, changed};

/// A stored format: add variants at the end. A program stops at an entry with rules that it does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// Those of 0.4.0 and earlier.
    #[default]
    First,
    Second,
    Third,
    Fourth,
}

impl Rules {
    pub const LATEST: Self = Self::Fourth;
}

/// What the state has gained since snapshot version 3.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Additions {
    rules: Rules,
    /// The jobs that hold rows of a withdrawn file, be it through other jobs' results.
    pub withdrawn_input: BTreeSet<Position>,
    /// By scheduled job, the rows that came after its pin and have expired since.
    pub expired_later_rows: BTreeMap<Position, u64>,
    /// The lookup versions that roll-ups over results have read.
    pub roll_up_versions: BTreeSet<Position>,
    /// By table, the windows of which an operator has said that they replace those of a dropped table of that name.
    pub refilled: BTreeMap<String, BTreeSet<Window>>,
    /// By job, the boxes of which an operator had given up some of its input.
    pub given_up: BTreeMap<Position, BTreeSet<NodeId>>,
    /// By table, the rows that its newest expired windows had.
    pub expired_rows: BTreeMap<String, BTreeMap<Window, u64>>,
    /// The boxes that have fed tables and left the grid.
    pub departed: BTreeSet<NodeId>,
    /// Pushed tables that release 0.3.0 left without windows, until the grid's time shows which may have expired.
    pub emptied: BTreeSet<String>,
    /// The sources of dropped tables, for the next table of that name.
    pub dropped_sources: BTreeMap<String, Ledger>,
    /// The length of each removed schedule's windows, if it had jobs.
    pub removed_lengths_s: BTreeMap<String, u32>,
    pub former_files: FormerFiles,
    /// The names of the files that have come under more than one.
    pub other_names: FileNames,
    /// Files that release 0.4.0 struck off, each with a name that shows it to be the one that was withdrawn.
    pub withdrawn_if_named: FileNames,
    /// The scheduled roll-ups that cannot run again, and those above them.
    pub stranded: BTreeSet<Position>,
    pub gone_files: GoneFiles,
    /// What boxes have handed in of entries that a forced recovery lost.
    pub recalled: BTreeSet<Digest>,
    /// By schedule, the tables of results.
    pub results_ever_read: BTreeMap<String, BTreeSet<String>>,
}

/// One field of [`Additions`], as a snapshot has it. A stored format: add variants at the end. A field that a snapshot
/// lacks has its default, and a program refuses a snapshot with one that it does not know.
#[derive(Serialize, Deserialize)]
pub(crate) enum Addition {
    Rules(Rules),
    WithdrawnInput(BTreeSet<Position>),
    ExpiredLaterRows(BTreeMap<Position, u64>),
    RollUpVersions(BTreeSet<Position>),
    Refilled(BTreeMap<String, BTreeSet<Window>>),
    GivenUp(BTreeMap<Position, BTreeSet<NodeId>>),
    ExpiredRows(BTreeMap<String, BTreeMap<Window, u64>>),
    Departed(BTreeSet<NodeId>),
    Emptied(BTreeSet<String>),
    DroppedSources(BTreeMap<String, Ledger>),
    RemovedLengths(BTreeMap<String, u32>),
    FormerFiles(FormerFiles),
    OtherNames(FileNames),
    WithdrawnIfNamed(FileNames),
    Stranded(BTreeSet<Position>),
    /// By table. Each table's ledger holds its own.
    RefusedRows(BTreeMap<String, RefusedRows>),
    GoneFiles(GoneFiles),
    Recalled(BTreeSet<Digest>),
    /// By table, like `RefusedRows`.
    EqualFiles(BTreeMap<String, EqualFiles>),
    ResultsEverRead(BTreeMap<String, BTreeSet<String>>),
}

impl State {
    pub fn follows(&self, rules: Rules) -> bool {
        self.additions.rules >= rules
    }

    pub(super) fn rules(&self) -> Rules {
        self.additions.rules
    }

    /// Passes through each set of rules in turn, so that each does its mending once, and as it did when it was the latest.
    pub(super) fn adopt_rules(&mut self, rules: Rules) -> Verdict {
        let before = self.rules();
        let later = [Rules::Second, Rules::Third, Rules::Fourth];
        for next in later.into_iter().filter(|next| before < *next && *next <= rules) {
            self.additions.rules = next;
            match next {
                Rules::First => {}
                Rules::Second => self.mend_for_second_rules(),
                Rules::Third => self.mend_for_third_rules(),
                Rules::Fourth => self.mend_for_fourth_rules(),
            }
        }
        changed(before < rules)
    }

    fn mend_for_second_rules(&mut self) {
        let after_the_last_pin = self.latest_jobs().next().map_or(0, |job| job.pin.position + 1);
        self.additions.former_files.known_from = after_the_last_pin;
        self.adopt_withdrawals();
        self.adopt_roll_up_versions();
        self.adopt_untraced_expiry();
        self.note_given_up_since(0);
    }

    fn mend_for_third_rules(&mut self) {
        self.adopt_refused_rows();
        self.adopt_unseen_withdrawals();
        self.adopt_stops();
        self.note_stranded(0);
        self.adopt_half_gone_files();
    }

    fn mend_for_fourth_rules(&mut self) {
        self.adopt_equal_files();
        self.adopt_results_read();
    }

    pub(crate) fn additions(&self) -> Vec<Addition> {
        let Additions {
            rules,
            withdrawn_input,
            expired_later_rows,
            roll_up_versions,
            refilled,
            given_up,
            expired_rows,
            departed,
            emptied,
            dropped_sources,
            removed_lengths_s,
            former_files,
            other_names,
            withdrawn_if_named,
            stranded,
            gone_files,
            recalled,
            results_ever_read,
        } = self.additions.clone();
        vec![
            Addition::Rules(rules),
            Addition::WithdrawnInput(withdrawn_input),
            Addition::ExpiredLaterRows(expired_later_rows),
            Addition::RollUpVersions(roll_up_versions),
            Addition::Refilled(refilled),
            Addition::GivenUp(given_up),
            Addition::ExpiredRows(expired_rows),
            Addition::Departed(departed),
            Addition::Emptied(emptied),
            Addition::DroppedSources(dropped_sources),
            Addition::RemovedLengths(removed_lengths_s),
            Addition::FormerFiles(former_files),
            Addition::OtherNames(other_names),
            Addition::WithdrawnIfNamed(withdrawn_if_named),
            Addition::Stranded(stranded),
            Addition::RefusedRows(self.refused_rows()),
            Addition::GoneFiles(gone_files),
            Addition::Recalled(recalled),
            Addition::EqualFiles(self.equal_files()),
            Addition::ResultsEverRead(results_ever_read),
        ]
    }

    pub(crate) fn restore(&mut self, addition: Addition) {
        let additions = &mut self.additions;
        match addition {
            Addition::Rules(it) => additions.rules = it,
            Addition::WithdrawnInput(it) => additions.withdrawn_input = it,
            Addition::ExpiredLaterRows(it) => additions.expired_later_rows = it,
            Addition::RollUpVersions(it) => additions.roll_up_versions = it,
            Addition::Refilled(it) => additions.refilled = it,
            Addition::GivenUp(it) => additions.given_up = it,
            Addition::ExpiredRows(it) => additions.expired_rows = it,
            Addition::Departed(it) => additions.departed = it,
            Addition::Emptied(it) => additions.emptied = it,
            Addition::DroppedSources(it) => additions.dropped_sources = it,
            Addition::RemovedLengths(it) => additions.removed_lengths_s = it,
            Addition::FormerFiles(it) => additions.former_files = it,
            Addition::OtherNames(it) => additions.other_names = it,
            Addition::WithdrawnIfNamed(it) => additions.withdrawn_if_named = it,
            Addition::Stranded(it) => additions.stranded = it,
            Addition::RefusedRows(it) => self.restore_refused_rows(it),
            Addition::GoneFiles(it) => additions.gone_files = it,
            Addition::Recalled(it) => additions.recalled = it,
            Addition::EqualFiles(it) => self.restore_equal_files(it),
            Addition::ResultsEverRead(it) => additions.results_ever_read = it,
        }
    }
}
