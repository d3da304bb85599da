//! A loaded file that is withdrawn leaves a debt, since nothing says whether the rows that stay are all. No file pays it by
//! its name or its size. A later word does: a load that says what it replaces, a stated time, or `declare-lost`.
//! A payment belongs to the files that made it, and the debt of a withdrawn one takes in all that it paid for.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Window};

use crate::coverage::Coverage;
use crate::effect::Note;
use crate::file::FileFacts;
use crate::shelf::Place;
use crate::table::TableData;
use crate::times::{ALL_TIME, Times, common, time_of};
use crate::{Label, Position, Refusal, Rule, Rules, Source, Verdict, changed, window_after};

const DEBTS_NAMED_MAX: usize = 10;
const REPLACED_FILES_MAX: usize = 1_024;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Debt {
    #[n(0)]
    pub source: Source,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub sha256: Digest,
    /// See [`FileFacts::content`].
    #[n(3)]
    pub content: Digest,
    #[n(4)]
    pub at: Position,
    #[n(5)]
    pub owed: Times,
    /// An operator has given these up.
    #[n(6)]
    pub lost: Times,
    /// The same content is listed, in doubt. No load's word holds until an operator has kept that or withdrawn it.
    #[n(7)]
    pub is_back: bool,
    /// It was paid, and the files that paid have a note of it. From version 4 on.
    #[n(8)]
    pub has_payers: Option<bool>,
}

/// The files of a load that says what it replaces.
#[derive(Clone, Copy)]
pub(crate) struct Payer {
    /// Some of them are.
    pub is_new: bool,
    /// All of them have, for some debt.
    pub has_paid: bool,
}

/// A debt, as users are told it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WithdrawnLoad {
    #[n(0)]
    pub table: String,
    #[n(1)]
    pub source: Source,
    #[n(2)]
    pub name: String,
    #[n(3)]
    pub sha256: Digest,
    /// From the first to the last window that waits.
    #[n(4)]
    pub time: Range<Window>,
}

impl fmt::Display for WithdrawnLoad {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { table, source, name, sha256, time: Range { start, end } } = self;
        let digest = sha256.to_string();
        write!(
            f,
            "owes a file in place of {name:?}, which was withdrawn: run `xorcast load --table {table} --source {source} \
             --replaces {digest:.16} FILE`. If no rows are missing, run `xorcast load --table {table} --from {start} --to {end}`. \
             If they are lost, run `xorcast table declare-lost --table {table} --source {source} --file {digest:.16}`"
        )
    }
}

impl Debt {
    /// By its digest or its name, which may be given without its folders.
    fn answers_to(&self, text: &str) -> bool {
        self.has_digest(text)
            || Label::stands_for(text, &self.name, self.sha256)
            || self.name.strip_suffix(text).is_some_and(|folders| folders.ends_with('/'))
    }

    fn has_digest(&self, text: &str) -> bool {
        [self.sha256, self.content].into_iter().any(|it| Label::gives_digest(text, it))
    }

    fn describe(&self) -> String {
        format!("{:?} ({:.16}) of {}", self.name, self.sha256.to_string(), self.source)
    }
}

fn list(debts: &[&Debt]) -> String {
    debts.iter().take(DEBTS_NAMED_MAX).map(|it| it.describe()).join(", ")
}

fn not_owed(source: &Source, text: &str, all: &[&Debt]) -> String {
    format!("{source} owes no file in place of {text:?}. These are owed: {}", list(all))
}

fn not_one(text: &str, several: &[&Debt]) -> String {
    format!("several files are called {text:?}, so give the digest of one: {}", list(several))
}

impl Coverage {
    pub fn owed_for(&self, window: Window) -> impl Iterator<Item = &Debt> {
        self.debts.iter().filter(move |it| it.owed.contains(&window))
    }

    pub fn pay_for(&mut self, span: &Range<Window>) {
        for debt in self.debts.iter_mut().filter(|it| !it.is_back) {
            [&mut debt.owed, &mut debt.lost].into_iter().for_each(|it| it.take_out([span.clone()]));
        }
        self.debts.retain(|it| !(it.owed.is_empty() && it.lost.is_empty()));
    }

    /// Gives the times that were owed.
    pub fn give_up_debts(&mut self, is_meant: impl Fn(&Debt) -> bool, range: &Range<Window>) -> Times {
        let mut all = Times::default();
        for debt in self.debts.iter_mut().filter(|it| is_meant(it)) {
            let runs = Vec::from_iter(debt.owed.within(range.clone()));
            debt.owed.take_out([range.clone()]);
            debt.lost.add(runs.clone());
            all.add(runs);
        }
        all
    }

    pub fn note_return(&mut self, content: Digest, is_back: bool) {
        self.debts.iter_mut().filter(|it| it.content == content).for_each(|it| it.is_back = is_back);
    }
}

impl TableData {
    pub fn is_in_debt(&self, window: Window) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.owed_for(window).next().is_some())
    }

    pub fn withdrawn_loads(&self, window: Window) -> impl Iterator<Item = WithdrawnLoad> {
        self.coverage.iter().flat_map(move |it| it.owed_for(window)).map(|debt| WithdrawnLoad {
            table: self.table.name.clone(),
            source: debt.source.clone(),
            name: debt.name.clone(),
            sha256: debt.sha256,
            time: debt.owed.hull().unwrap_or(ALL_TIME),
        })
    }

    /// The first window of each debt in a range.
    pub fn windows_in_debt(&self, range: Range<Window>) -> impl Iterator<Item = Window> {
        let range = self.first_window_from(range.start)..range.end;
        let debts = self.coverage.iter().flat_map(|it| &it.debts);
        debts.filter_map(move |it| Some(it.owed.within(range.clone()).next()?.start))
    }

    /// Call it when any file has been withdrawn, with its equals as they are now.
    pub fn take_back_rows(&mut self, file: &FileFacts, equals: &[(Place, FileFacts)], rules: Rules, now: Position) {
        let withdrawn_at = file.parts().filter_map(|it| it.head.withdrawn_at).max();
        let parts = file.parts().filter(|it| it.head.withdrawn_at == withdrawn_at && it.head.added_at > file.table);
        let windows = BTreeSet::from_iter(parts.filter(|it| it.rows > 0).map(|it| it.window));
        let window_s = self.table.window_s;
        let emptied =
            Times::from_iter(windows.iter().filter(|&&it| !self.has_rows(it)).map(|&it| time_of(it, window_s)));
        self.coverage_mut().loaded.take_out(emptied.runs());
        if rules.has(Rule::PinnedDoubts) {
            self.note_outages_beside(&emptied, now);
        }
        self.coverage_mut().note_return(file.content(), false);

        let older_loader = Some(&file.source).filter(|it| self.only_loads_come_from(it));
        if let Some(source) = file.loaded_by.as_ref().or(older_loader).cloned() {
            let (mut owed, mut is_back) = (Times::from_iter(windows.iter().map(|&it| time_of(it, window_s))), false);
            let mut paid = Times::from_iter(file.paid_for.iter().flat_map(|it| it.runs()));
            if rules.has(Rule::PinnedDoubts) {
                paid.add(self.unnoted_payments(&source, file).runs());
            }
            for (place, copy) in if self.table.counts_equal_files { &[] } else { equals } {
                if copy.loaded_by.is_none() && copy.live_parts(&self.expiries).next().is_some() {
                    self.edit(*place, |copy, _| copy.loaded_by = Some(source.clone()));
                }
                if !paid.is_empty() && copy.live_parts(&self.expiries).next().is_some() {
                    self.note_payment(*place, &paid);
                }
                for part in copy.live_parts(&self.expiries) {
                    match copy.suspicion.is_some() && !copy.kept.contains_key(&part.window) {
                        true => is_back |= copy.content() == file.content(),
                        false => owed.take_out([time_of(part.window, window_s)]),
                    }
                }
            }
            if !owed.is_empty() || windows.is_empty() {
                owed.add(paid.runs());
            }
            let (sha256, content) = (file.sha256, file.content());
            let name = file.names.last().cloned().unwrap_or_default();
            self.add_debt(Debt { source, name, sha256, content, at: now, owed, is_back, ..Debt::default() });
        }
    }

    /// Version 3 did not note which files paid. So any that it listed may have paid for any of its source's replaced files.
    fn unnoted_payments(&mut self, source: &Source, file: &FileFacts) -> Times {
        let (window_s, Coverage { replaced, payers_noted_from, .. }) = (self.table.window_s, self.coverage_mut());
        let is_older = file.parts().any(|it| payers_noted_from.is_none_or(|from| it.head.added_at < from));
        let unnoted = replaced.iter().filter(|it| is_older && it.has_payers.is_none() && it.source == *source);
        let mut times = Times::default();
        for sha256 in Vec::from_iter(unnoted.map(|it| it.sha256).filter(|&it| it != file.sha256).unique()) {
            let Some(place) = self.find(source, sha256) else { continue };
            let old = self.file_at(place);
            let parts = old.parts().filter(|it| it.rows > 0 && !self.is_expired(it.window));
            times.add(parts.map(|it| time_of(it.window, window_s)));
        }
        times
    }

    /// Or had, before they were written off or expired.
    pub fn has_rows(&self, window: Window) -> bool {
        let mut notes = self.windows.get(&window).into_iter().flat_map(|it| it.notes.keys());
        self.content(window).totals.rows > 0 || notes.any(|(_, note)| *note == Note::GivenUp)
    }

    /// It also takes in the empty times beside its windows. They were stated on the strength of a file that was wrong.
    pub fn add_debt(&mut self, mut debt: Debt) {
        let left_to_loads = ALL_TIME.start..self.first_receipt().unwrap_or(ALL_TIME.end);
        let coverage = self.coverage_mut();
        let mut empty = Times::from_iter(coverage.stated.runs().map(|it| common(&it, &left_to_loads)));
        empty.take_out(coverage.loaded.runs());
        let touches =
            |run: &Range<Window>| debt.owed.overlaps(&(window_after(run.start, -1)..window_after(run.end, 1)));
        let beside = Vec::from_iter(empty.runs().filter(touches));
        debt.owed.add(beside);
        for earlier in coverage.debts.extract_if(.., |it| (&it.source, it.sha256) == (&debt.source, debt.sha256)) {
            debt.owed.add(earlier.owed.runs().chain(earlier.lost.runs()));
        }
        let owed = debt.owed.clone();
        coverage.debts.extend((!owed.is_empty()).then_some(debt));
        self.touch(owed.runs());
    }

    pub fn note_payment(&mut self, place: Place, times: &Times) {
        self.edit(place, |file, _| file.paid_for.get_or_insert_default().add(times.runs()));
    }

    /// A load of this source has said that it replaces a file. Gives the times that it pays for, of which a repeat has none.
    pub fn pay_for_file(&mut self, source: &Source, text: &str, payer: Payer, rules: Rules) -> Result<Times, Refusal> {
        let Coverage { debts, replaced, .. } = self.coverage_mut();
        let is_meant = |it: &&Debt| it.source == *source && it.answers_to(text);
        let paid = Vec::from_iter(replaced.iter().filter(is_meant));
        let why = match debts.iter().filter(is_meant).max_set_by_key(|it| !it.owed.is_empty())[..] {
            // A file that came back and was withdrawn again may be replaced by the same load.
            ref open if payer.has_paid && paid.iter().any(|it| !matches!(open, [debt] if debt.sha256 == it.sha256)) => {
                return Ok(Times::default());
            }
            [] if !payer.is_new && !paid.is_empty() => return Ok(Times::default()),
            // It may have paid under an earlier version, which did not note that.
            [debt]
                if !payer.is_new && paid.iter().any(|it| it.sha256 != debt.sha256) && rules.has(Rule::PinnedDoubts) =>
            {
                not_one(text, &[&[debt], &paid[..]].concat())
            }
            [debt]
                if payer.has_paid
                    && replaced.len() >= REPLACED_FILES_MAX
                    && paid.is_empty()
                    && !debt.has_digest(text) =>
            {
                format!(
                    "these files may have replaced an earlier {text:?}. If they replace {} too, give its digest",
                    debt.describe()
                )
            }
            [] if debts.is_empty() => format!(
                "no window waits for a file in place of {text:?}. If that still counts, run `table withdraw` first. Otherwise \
                 leave out --replaces"
            ),
            [] => not_owed(source, text, &debts.iter().collect_vec()),
            [debt] if debt.is_back => format!(
                "{} has come again as it was, and cannot replace itself. Leave it out of the load, and withdraw it if it is \
                 listed. If it was right, load it without --replaces and run `table dismiss --keep-rows`",
                debt.describe()
            ),
            [debt @ &Debt { sha256, .. }] => {
                let times = debt.owed.runs().chain(debt.lost.runs()).collect();
                replaced.drain(..replaced.len().saturating_sub(REPLACED_FILES_MAX - 1));
                let has_payers = rules.has(Rule::PinnedDoubts).then_some(true);
                replaced.push(Debt { owed: Times::default(), lost: Times::default(), has_payers, ..debt.clone() });
                self.end_debts(|it| (&it.source, it.sha256) == (source, sha256));
                return Ok(times);
            }
            ref several => not_one(text, several),
        };
        Err(Refusal::Invalid(why))
    }

    /// An operator's word that a withdrawn file's rows are lost, in one window or in all.
    pub fn give_up_load(&mut self, source: &Source, text: &str, only: Option<Window>) -> Verdict {
        let debts = Vec::from_iter(self.coverage.iter().flat_map(|it| &it.debts));
        let meant = debts.iter().copied().filter(|it| it.source == *source && it.answers_to(text));
        let sha256 = match meant.max_set_by_key(|it| !it.owed.is_empty())[..] {
            [debt] => debt.sha256,
            [] if debts.is_empty() => return Err(Refusal::Invalid("no window waits for a withdrawn load".into())),
            [] => return Err(Refusal::Invalid(not_owed(source, text, &debts))),
            ref several => return Err(Refusal::Invalid(not_one(text, several))),
        };
        let window_s = self.table.window_s;
        let only = only.map(|it| Window::containing(it.start_unix_s, window_s));
        let range = only.map_or(ALL_TIME, |it| time_of(it, window_s));
        let given_up = self.coverage_mut().give_up_debts(|it| (&it.source, it.sha256) == (source, sha256), &range);
        changed(self.note_given_up(source, only, &given_up))
    }

    /// An operator has let this content count.
    pub fn undo_withdrawal(&mut self, content: Digest) {
        if self.coverage.is_some() {
            self.end_debts(|it| it.is_back && it.content == content);
        }
    }

    fn end_debts(&mut self, is_meant: impl Fn(&Debt) -> bool) {
        let paid = Vec::from_iter(self.coverage_mut().debts.extract_if(.., |it| is_meant(it)));
        self.touch(paid.iter().flat_map(|it| it.owed.runs().chain(it.lost.runs())));
    }
}
