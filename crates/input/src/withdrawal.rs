//! Finds the file that an operator means, and takes it out.

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::{Digest, Window};

use crate::effect::Note;
use crate::file::{FileFacts, Progress};
use crate::listing::Part;
use crate::namesakes::NAMED_AS_UNSEEN;
use crate::shelf::Place;
use crate::shelf::hint_of_bytes;
use crate::table::TableData;
use crate::{
    Files, Label, MeantFile, Position, Refusal, Route, Rule, Rules, Source, Verdict, Whom, changed, check_name,
};

/// How a file answers to an operator's word in one window.
#[derive(Default, PartialEq)]
struct Match {
    /// It is listed or awaited under that name, or was refused.
    counts: bool,
    was_withdrawn: bool,
}

impl TableData {
    /// Those that the window may concern. A box stands also for the files of named sources that came through it.
    pub fn files_of(&self, whom: &Whom, window: Window) -> impl Iterator<Item = (Place, FileFacts)> {
        let may_hold = |holder: &Source| match whom {
            Whom::Box(node) => holder.node.is_none_or(|it| it == *node),
            Whom::Source(source) => source.holder() == *holder,
        };
        self.files_in(self.blocks_in([window], may_hold)).filter(move |(_, file)| match *whom {
            Whom::Box(node) if file.listings.is_empty() => self.box_of(&file.source) == Some(node),
            Whom::Box(node) => file.source.node.is_some() || file.listings.iter().any(|it| it.head.node == node),
            Whom::Source(_) => true,
        })
    }

    fn match_file(&self, file: &FileFacts, window: Window, text: &str, rules: Rules) -> Match {
        let answers = |name: &String| answers_to(text, name, file);
        let parts = Vec::from_iter(file.parts().filter(|it| it.window == window && !self.expiries.has_taken(it)));
        let claimed = Vec::from_iter(file.claims.iter().filter(|it| it.window == window).flat_map(|it| &it.names));
        if file.route == Route::Pushed
            && file.progress == Progress::Acknowledged
            && !file.rejected_in.contains_key(&window)
        {
            let is_noted = |is_meant: fn(&Note) -> bool| {
                claimed.iter().copied().any(answers)
                    && file.noted(&self.expiries, |_, it| is_meant(it)).contains(&window)
            };
            let named = || parts.iter().filter(|part| answers(&part.head.name));
            return Match {
                counts: named().any(|it| it.head.withdrawn_at.is_none())
                    || is_noted(|it| matches!(it, Note::Awaited { .. })),
                was_withdrawn: named().any(|it| it.head.withdrawn_at.is_some())
                    || is_noted(|it| *it == Note::StruckOff),
            };
        }
        let is_concerned = !parts.is_empty() || !claimed.is_empty() || file.rejected_in.contains_key(&window);
        let mut names = file.names.iter().chain(claimed).chain(parts.iter().map(|part| &part.head.name));
        if !is_concerned || !names.any(answers) {
            return Match::default();
        }
        // Results may hold a twin that was written off before the others were withdrawn.
        let is_left = |it: &Part| it.head.is_written_off && it.head.withdrawn_at.is_none() && answers(&it.head.name);
        let has_twin = rules.has(Rule::PinnedDoubts) && file.route == Route::Pushed && parts.iter().any(is_left);
        Match {
            counts: file.progress != Progress::Withdrawn || has_twin,
            was_withdrawn: file.progress == Progress::Withdrawn,
        }
    }

    pub fn withdraw(&mut self, whom: &Whom, window: Window, text: &str, rules: Rules, now: Position) -> Verdict {
        let known = self.resolve(whom, window, text, rules);
        if known.is_err()
            && rules.has(Rule::WholeWithdrawals)
            && let Some(file) = self.forgotten_file(whom, text)
        {
            return changed(self.withdraw_forgotten(&file, window, now));
        }
        let Some((place, file)) = known? else { return changed(false) };
        if rules.has(Rule::WholeWithdrawals) {
            file.parts()
                .filter(|it| it.head.is_by_time || it.window == window)
                .for_each(|it| self.note_thinning(it.window, now));
        }
        for window in self.take_out(place, window, |name| answers_to(text, name, &file), now, rules, now) {
            self.losses.entry(window).or_default().withdrawn_at = now;
            if rules.has(Rule::WholeWithdrawals) {
                self.await_mended_file(window);
                if self.content(window).totals.rows == 0 && !self.has_ever_expired(window) {
                    self.spills.remove(&window);
                }
            }
        }
        changed(true)
    }

    /// By its whole SHA-256. A restore without input lets all files expire, and their withdrawals must still be repeated.
    fn expired_files(&self, whom: &Whom, window: Window, text: &str) -> Vec<(Place, FileFacts)> {
        let Some(sha256) = whole_sha256(text) else { return Vec::new() };
        let is_meant = |file: &FileFacts| {
            let mut parts = file.parts().filter(|it| it.window == window && it.head.added_at > file.table);
            let is_theirs = |part: Part| match whom {
                Whom::Box(node) => file.source.node.unwrap_or(part.head.node) == *node,
                Whom::Source(source) => source.holder() == file.source.holder(),
            };
            file.sha256 == sha256 && parts.any(is_theirs)
        };
        let blocks = self.shelf.blocks_with(hint_of_bytes(sha256)).map(|(id, _)| id);
        self.files_in(blocks).filter(|(_, file)| is_meant(file)).collect()
    }

    /// `None` if it has been withdrawn already.
    fn resolve(
        &self,
        whom: &Whom,
        window: Window,
        text: &str,
        rules: Rules,
    ) -> Result<Option<(Place, FileFacts)>, Refusal> {
        check_name("a file's name", text)?;
        let (mut meant, mut has_withdrawn_namesake) = (Vec::new(), false);
        for (place, file) in self.files_of(whom, window) {
            let Match { counts, was_withdrawn } = self.match_file(&file, window, text, rules);
            has_withdrawn_namesake |= was_withdrawn && !counts;
            meant.extend(counts.then_some((place, file)));
        }
        if meant.is_empty() && self.amnesia.is_some() && rules.has(Rule::OrderedRecovery) {
            for (place, file) in self.expired_files(whom, window, text) {
                let counts = file.parts().any(|it| it.window == window && it.head.withdrawn_at.is_none());
                has_withdrawn_namesake |= !counts;
                meant.extend(counts.then_some((place, file)));
            }
        }
        let is_known =
            self.sources.iter().any(|(source, it)| whom.covers(source) || it.via.map(Whom::Box).as_ref() == Some(whom));
        let why = match &meant[..] {
            [] if has_withdrawn_namesake => return Ok(None),
            [] if !is_known => return Err(self.not_feeding(whom)),
            [] if self.amnesia.is_some() && rules.has(Rule::WholeWithdrawals) => format!(
                "in window {window}, {whom} has no file {text:?}. If a restore or a recovery has lost it, give its whole SHA-256"
            ),
            [] => format!("in window {window}, {whom} has no file {text:?}"),
            // A mended file often has the name of the one that was withdrawn, and a repeated request must not take it out.
            [(_, file)] if has_withdrawn_namesake => format!(
                "{text:?} was withdrawn before, and {} has another file of that name. To withdraw that one too, give its \
                 source and 8 or more digits of its SHA-256",
                file.source
            ),
            [(_, file)] if rules.has(Rule::WholeWithdrawals) && means_only_strays(text, file) => format!(
                "{text:?} has only the rows that were set aside from {:?}, and they count nowhere. To let its other rows count, \
                 run `table dismiss --keep-rows`. To take those out, withdraw it by that name",
                file.name()
            ),
            [_] => return Ok(meant.pop()),
            several => format!(
                "in window {window}, {whom} has several files {text:?}, so give the digest and the source of one: {}",
                several.iter().map(|(_, file)| format!("{} of {}", file.sha256, file.source)).join(", ")
            ),
        };
        Err(Refusal::Invalid(why))
    }

    /// A file that is listed by time goes from all its windows, which this gives. A pushed one may have twins, which stay.
    pub fn take_out(
        &mut self,
        place: Place,
        window: Window,
        is_meant: impl Fn(&str) -> bool,
        at: Position,
        rules: Rules,
        now: Position,
    ) -> Vec<Window> {
        let windows = self.edit(place, |file, expiries| {
            // Earlier jobs may hold it as it was pushed, before it was split.
            let goes_whole = rules.has(Rule::WholeWithdrawals)
                && file.route != Route::Pushed
                && file.parts().any(|it| file.belongs(&it));
            let goes = |part: &Part| {
                goes_whole || part.head.is_by_time || (part.window == window && is_meant(&part.head.name))
            };
            let mut windows = Vec::from_iter(file.parts().filter(goes).map(|part| part.window).chain([window]));
            file.take_back(goes, at, now);
            file.struck_off.insert(window, now);
            if file.live_parts(expiries).next().is_none() {
                windows.extend(file.claims.iter().map(|claim| claim.window));
                (file.progress, file.flaw, file.rejection) = (Progress::Withdrawn, None, None);
                (file.suspicion, file.suspected_at) = (None, None);
            }
            windows
        });
        self.touched.extend(&windows);
        if rules.has(Rule::RememberedInput) {
            self.take_back_returns(place);
        }
        if rules.has(Rule::WholeWithdrawals) {
            self.follow_withdrawal(place, rules, now)
        } else {
            self.suspect_equals(place, now)
        };
        windows
    }

    /// Version 1 finds only the copies that have the same bytes, and rows that count just now.
    fn suspect_equals(&mut self, place: Place, now: Position) {
        let FileFacts { source, sha256, route, progress, .. } = self.file_at(place);
        if !self.table.has_key || progress != Progress::Withdrawn {
            return;
        }
        for id in Vec::from_iter(self.shelf.blocks_with(hint_of_bytes(sha256)).map(|(id, _)| id)) {
            let Some(other) = self.find_in(id, sha256) else { continue };
            let equal = self.file_at(other);
            // A whole push and a file that goes by time were in doubt, so the operator has chosen between them.
            if (equal.route == Route::Pushed) == (route == Route::Pushed)
                && equal.live_parts(&self.expiries).next().is_some()
            {
                self.suspect(other, format!("was withdrawn from {source}"), Rules::V1, now);
            }
        }
    }

    fn suspect(&mut self, place: Place, why: String, rules: Rules, now: Position) {
        let file = self.file_at(place);
        for part in file.live_parts(&self.expiries).filter(|_| rules.has(Rule::RememberedInput)) {
            let suspects = self.losses.entry(part.window).or_default().suspects.get_or_insert_default();
            suspects.insert((part.head.added_at, now, part.head.segment));
        }
        self.edit(place, |file, expiries| {
            file.suspected_at = Some(now);
            file.set_suspicion(why);
            file.change_parts(|part| expiries.is_live(part), |head| head.suspected_at = Some(now));
            file.kept.clear();
        });
    }

    fn follow_withdrawal(&mut self, place: Place, rules: Rules, now: Position) {
        let file = self.file_at(place);
        if file.progress != Progress::Withdrawn {
            // The twins that stay were there before the one that made it suspect.
            if file.live_parts(&self.expiries).all(|it| it.head.suspected_at.is_none()) {
                self.edit(place, |file, _| (file.suspicion, file.suspected_at) = (None, None));
            }
            return;
        }
        if self.coverage.is_none() && self.has_had_loads() {
            let copies = self.equals_of(place, &file, file.row_digest);
            let copies = copies.iter().filter(|_| !self.table.counts_equal_files);
            let with_copy = copies.flat_map(|(_, it)| it.live_parts(&self.expiries)).map(|it| it.window).collect();
            self.take_back_load(&file, &with_copy);
        }
        self.namesakes_of_unseen(&file)
            .into_iter()
            .for_each(|other| self.suspect(other, NAMED_AS_UNSEEN.into(), rules, now));
        self.suspect_copies(place, &file, rules, now);
        if self.coverage.is_some() {
            self.take_back_rows(&file, &self.equals_of(place, &file, file.row_digest), rules, now);
        }
    }

    /// Nobody has been told of a withdrawn file's copies if the table has a key, or if they have gone and may come again.
    pub fn suspect_copies(&mut self, place: Place, file: &FileFacts, rules: Rules, now: Position) {
        for (other, equal) in self.equals_of(place, file, None) {
            let is_alike = self.table.has_key && (equal.route == Route::Pushed) == (file.route == Route::Pushed);
            let is_live = equal.live_parts(&self.expiries).next().is_some();
            if if is_live { is_alike } else { equal.progress == Progress::Acknowledged } {
                self.suspect(other, format!("was withdrawn from {}", file.source), rules, now);
            }
        }
    }

    /// The other files with its content, however they are packed, or with these rows.
    fn equals_of(&self, place: Place, file: &FileFacts, row_digest: Option<Digest>) -> Vec<(Place, FileFacts)> {
        let hints = [file.sha256, file.content()].into_iter().chain(row_digest).map(hint_of_bytes);
        let blocks = hints.flat_map(|hint| self.shelf.blocks_with(hint)).map(|(id, _)| id).unique();
        let is_equal = |it: &FileFacts| {
            it.sha256 == file.sha256
                || it.content() == file.content()
                || (row_digest.is_some() && it.row_digest == row_digest)
        };
        self.files_in(blocks).filter(|(other, it)| *other != place && is_equal(it)).collect()
    }
}

/// What [`crate::Intake::Withdraw`] would do.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Withdrawal {
    #[n(0)]
    pub file: MeantFile,
    /// What the command must call it.
    #[n(1)]
    pub text: String,
    /// Equal files have been withdrawn, perhaps only because they repeated this one.
    #[n(2)]
    pub is_last_copy: bool,
}

impl Files<'_> {
    /// `None` if that file has been withdrawn already.
    pub fn withdrawal(
        &self,
        table: &str,
        whom: &Whom,
        window: Window,
        text: String,
    ) -> Result<Option<Withdrawal>, Refusal> {
        let data = self.data(table).ok_or_else(|| Refusal::NoTable(table.to_owned()))?;
        // A loaded file has its folders in its name and its digest. It also answers without them, if no other does.
        let is_its_content = |it: &FileFacts| it.unpacked.is_some_and(|content| Label::gives_digest(&text, content));
        let is_its_end = |name: &String| name.strip_suffix(&text).is_some_and(|folders| folders.ends_with('/'));
        let files = || data.files_of(whom, window).map(|(_, file)| file);
        let alike = files().filter(|it| it.parts().any(|part| part.window == window));
        let text = match alike.filter(|it| is_its_content(it) || it.names.iter().any(is_its_end)).exactly_one() {
            Ok(file) if files().all(|it| data.match_file(&it, window, &text, self.rules) == Match::default()) => {
                file.sha256.to_string()
            }
            _ => text.clone(),
        };
        let known = data.resolve(whom, window, &text, self.rules().max(Rules::V2));
        if known.is_err()
            && let Some(file) = data.forgotten_file(whom, &text)
        {
            return Ok(Some(Withdrawal { file, text, is_last_copy: false }));
        }
        let Some((place, file)) = known? else { return Ok(None) };
        let goes = |it: &Part| it.head.is_by_time || (it.window == window && answers_to(&text, &it.head.name, &file));
        let (going, staying): (Vec<_>, Vec<_>) = file.live_parts(&data.expiries).partition(goes);
        let mut meant = MeantFile { rows: going.iter().map(|it| it.rows).sum(), ..file.as_meant(&data.expiries) };
        going.first().into_iter().for_each(|part| meant.name = Label::bare(&part.head.name));
        let minds_copies = file.is_shared && !data.table.has_key && !data.table.counts_equal_files;
        let equals = if minds_copies { data.equals_of(place, &file, file.row_digest) } else { Vec::new() };
        let is_last_copy = (meant.rows > 0 && staying.is_empty() && file.suspicion.is_none())
            && equals.iter().any(|(_, it)| it.progress == Progress::Withdrawn)
            && equals.iter().all(|(_, it)| it.live_parts(&data.expiries).next().is_none());
        let is_last_copy = is_last_copy || file.suspicion.as_deref() == Some(NAMED_AS_UNSEEN);
        Ok(Some(Withdrawal { file: meant, text, is_last_copy }))
    }
}

pub(crate) fn whole_sha256(text: &str) -> Option<Digest> {
    let digits = text.get(..32).filter(|_| text.len() == 64)?;
    Some(Digest(u128::from_str_radix(digits, 16).ok()?.to_be_bytes()))
}

fn means_only_strays(text: &str, file: &FileFacts) -> bool {
    file.parts().any(|part| part.rows > 0)
        && file.names.iter().any(|name| Label::stands_for(text, &strays_of(name, file), file.sha256))
        && !file.names.iter().any(|name| Label::stands_for(text, name, file.sha256))
}

fn strays_of(name: &str, file: &FileFacts) -> String {
    Label::new(name, file.sha256).of_strays().to_string()
}

pub(crate) fn answers_to(text: &str, name: &str, file: &FileFacts) -> bool {
    Label::gives_digest(text, file.sha256)
        || Label::stands_for(text, name, file.sha256)
        || Label::stands_for(text, &strays_of(name, file), file.sha256)
}
