//! Lets a window be final without its refused files, or with files that nobody has vouched for.

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::effect::Note;
use crate::shelf::Place;
use crate::table::TableData;
use crate::window::Voucher;
use crate::withdrawal::answers_to;
use crate::{Cause, Files, MeantFile, PAGE_ITEMS_MAX, Position, Refusal, Route, Rule, Rules, Verdict, Whom, changed};

const FILES_NAMED_MAX: usize = 20;

/// How a file keeps a window from being final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Hindrance {
    /// A dismissal gives such a file up, and keeps the rows of the others.
    #[n(0)]
    Refused,
    #[n(1)]
    InDoubt,
    #[n(2)]
    Unnamed,
    /// It is no file, but so many rows that were refused of a stream.
    #[n(3)]
    Skipped,
}

/// The files that an operator means. Without `whom` or `is_for_all`, they must be of one source.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Choice {
    #[n(0)]
    pub keep_rows: bool,
    #[n(1)]
    pub whom: Option<Whom>,
    /// A name or a digest.
    #[n(2)]
    pub file: Option<String>,
    #[n(3)]
    pub is_for_all: bool,
}

pub(crate) fn list<'a>(files: impl IntoIterator<Item = &'a MeantFile>) -> String {
    let mut files = files.into_iter();
    match (files.by_ref().take(FILES_NAMED_MAX).join(", "), files.count()) {
        (named, 0) => named,
        (named, more) => format!("{named} and {more} more"),
    }
}

impl Files<'_> {
    /// For [`crate::Intake::DismissFiles`].
    pub fn dismissal(
        &self,
        table: &str,
        window: Window,
        choice: &Choice,
    ) -> Result<Vec<(MeantFile, Hindrance)>, Refusal> {
        let data = self.data(table).ok_or_else(|| Refusal::NoTable(table.to_owned()))?;
        let (doubts, mut undecided) = (data.doubts(window), Vec::new());
        let (mut meant, mut sources, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
        for (place, _) in data.files_noted(window..=window, |_, _| true) {
            let file = data.file_at(place);
            let mut names = file.names.iter();
            if choice.whom.as_ref().is_some_and(|whom| !whom.covers(&file.source))
                || choice.file.as_ref().is_some_and(|text| !names.any(|name| answers_to(text, name, &file)))
            {
                continue;
            }
            let has = |is_meant: fn(&Note) -> bool| file.noted(&data.expiries, |_, it| is_meant(it)).contains(&window);
            let mut add = |hindrance, is_of_a_pair: bool| {
                meant.push((file.as_meant(&data.expiries), hindrance));
                sources.extend((!is_of_a_pair).then(|| file.source.clone()));
            };
            let own = Vec::from_iter(doubts.iter().filter(|it| (&it.0, it.1.sha256) == (&file.source, file.sha256)));
            if !choice.keep_rows {
                undecided.extend(own.into_iter().cloned());
            } else if !own.is_empty() {
                add(
                    Hindrance::InDoubt,
                    own.iter().all(|it| matches!(it.1.cause, Cause::EqualTo(_) | Cause::CopiedBy(_))),
                );
            }
            let voucher = data.voucher(&file.source, window);
            if has(|it| matches!(it, Note::Refused { is_awaited: true, .. }))
                || (voucher.is_none() && has(|it| matches!(it, Note::Refused { .. })))
            {
                add(Hindrance::Refused, false);
            }
            if choice.keep_rows && voucher == Some(Voucher::Receipt) && has(|it| *it == Note::Unnamed) {
                // One that no receipt has ever named may be half written.
                match file.named_through.is_some() || choice.file.is_some() {
                    true => add(Hindrance::Unnamed, false),
                    false => unknown.push(file.as_meant(&data.expiries)),
                }
            }
        }
        for (source, doubt) in doubts.iter().filter(|it| choice.whom.as_ref().is_none_or(|whom| whom.covers(&it.0))) {
            let is_meant = |it: &MeantFile| choice.file.as_ref().is_none_or(|text| it.sha256.to_string() == *text);
            match doubt.as_skipped(source).filter(is_meant) {
                Some(rows) if choice.keep_rows => {
                    meant.push((rows, Hindrance::Skipped));
                    sources.push(source.clone());
                }
                Some(_) => undecided.push((source.clone(), doubt.clone())),
                None => {}
            }
        }
        let all = list(meant.iter().map(|it| &it.0).dedup());
        let why = if !undecided.is_empty() {
            undecided.truncate(PAGE_ITEMS_MAX);
            return Err(Refusal::InDoubt { window, files: undecided });
        } else if choice.whom.is_none() && !choice.is_for_all && !sources.iter().all_equal() {
            format!("that would cover files of several sources: {all}. Give --node or --source, or else --all-nodes")
        } else if choice.file.is_some() && !meant.iter().map(|it| it.0.sha256).all_equal() {
            format!("several files have that name, so give the digest of one: {all}")
        } else if meant.is_empty() && !unknown.is_empty() {
            format!(
                "no receipt has named {}. If one is whole, and repeats no other, give it with --file",
                list(&unknown)
            )
        } else {
            return Ok(meant);
        };
        Err(Refusal::Invalid(format!("in window {window}, {why}")))
    }
}

impl TableData {
    /// For whatever files the window has just now.
    pub fn dismiss(&mut self, window: Window, keep_rows: bool, rules: Rules, now: Position) -> Verdict {
        let mut doubts = self.doubts(window);
        if !keep_rows && !doubts.is_empty() {
            doubts.truncate(PAGE_ITEMS_MAX);
            return Err(Refusal::InDoubt { window, files: doubts });
        }
        for place in Vec::from_iter(doubts.iter().filter_map(|(source, doubt)| self.find(source, doubt.sha256))) {
            self.keep(place, window, now);
        }
        let refused = self.files_noted(window..=window, |_, note| matches!(note, Note::Refused { .. }));
        refused.iter().for_each(|&(place, _)| self.strike_off(place, window, rules, now));
        changed(self.call_refilled(window, rules, now) || !doubts.is_empty() || !refused.is_empty())
    }

    pub fn dismiss_files(
        &mut self,
        window: Window,
        files: &[(MeantFile, Hindrance)],
        calls_refilled: bool,
        now: Position,
    ) -> Verdict {
        for (MeantFile { source, sha256, rows, .. }, hindrance) in files {
            // One that has been read anew meanwhile is not what the operator saw.
            let place =
                self.find(source, *sha256).filter(|&it| self.file_at(it).as_meant(&self.expiries).rows == *rows);
            match (place, hindrance) {
                (_, Hindrance::Skipped) => self.dismiss_skipped(source, window, *rows),
                (None, _) => {}
                (Some(place), Hindrance::Refused) => self.strike_off(place, window, Rules::V2, now),
                (Some(place), Hindrance::InDoubt) => self.keep(place, window, now),
                (Some(place), Hindrance::Unnamed) => self.edit(place, |file, _| file.excuse([window], now)),
            }
        }
        changed((calls_refilled && self.call_refilled(window, Rules::V2, now)) || !files.is_empty())
    }

    fn keep(&mut self, place: Place, window: Window, now: Position) {
        let content = self.edit(place, |file, expiries| {
            let all = file.live_parts(expiries).map(|part| part.window).chain(file.claims.iter().map(|it| it.window));
            let kept = Vec::from_iter(all.filter(|&it| it == window || file.route != Route::Pushed));
            file.kept.extend(kept.into_iter().map(|window| (window, now)));
            // A flawed file may never be listed in full.
            file.struck_off.extend(file.flaw.as_ref().map(|_| (window, now)));
            file.content()
        });
        self.undo_withdrawal(content);
    }

    fn strike_off(&mut self, place: Place, window: Window, rules: Rules, now: Position) {
        let digests = self.edit(place, |file, _| {
            file.struck_off.insert(window, now);
            [file.sha256, file.content()]
        });
        if rules.has(Rule::KnownResends) {
            self.dismissed.get_or_insert_default().extend(digests);
            self.await_mended_file(window);
        }
    }

    fn call_refilled(&mut self, window: Window, rules: Rules, now: Position) -> bool {
        if !self.windows.contains_key(&window) {
            // Queries of other times no longer miss the rows of theirs that expired with it.
            return rules.has(Rule::KnownResends)
                && self.has_ever_expired(window)
                && self.spills.remove(&window).is_some();
        }
        self.touched.insert(window);
        let is_news =
            self.has_ever_expired(window) && !std::mem::replace(&mut self.window_mut(window).is_called_refilled, true);
        if is_news && rules.has(Rule::KnownResends) {
            self.window_mut(window).replacements = None;
            let files = self.files_in(self.blocks_in([window], |_| true));
            let places = Vec::from_iter(files.filter(|(_, file)| file.has_come_both_ways()).map(|(place, _)| place));
            places.into_iter().for_each(|place| self.take_back_moved_pushes(place, now));
        }
        self.losses.get_mut(&window).is_some_and(|losses| std::mem::take(&mut losses.is_lost)) || is_news
    }
}
