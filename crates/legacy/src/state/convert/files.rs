//! The facts of each file, from its box's ledger and its listings.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_input::Route;
use xorcast_input::import::{self, Claim, FileFacts, Head, Listing};
use xorcast_model::{Digest, NodeId, Window};

use super::former::FormerWindows;
use super::listings::{Part, PartsByBox, Print};
use super::sources::source_of;
use crate::state::box_ledger::BoxLedger;
use crate::state::content::{Content, Progress, SourceIndex};
use crate::state::equal_files::Cause;
use crate::state::other_names::FileNames;
use crate::state::tables::TableData;
use crate::state::{File, Label, Position, Source};

/// One box's files in the making.
struct BoxFiles<'a> {
    data: &'a TableData,
    node: NodeId,
    ledger: &'a BoxLedger,
    /// The bytes that several boxes list, and whether the old rules knew them to be equal.
    shared: &'a BTreeMap<Print, bool>,
    /// The bytes that are known to have rows, and whether any box's were withdrawn.
    with_rows: &'a BTreeMap<Print, bool>,
    former: &'a FormerWindows,
    /// The folders that may hold copies of a collector's files.
    archives: BTreeSet<SourceIndex>,
    now: Position,
}

impl TableData {
    pub(super) fn converted_files<'a>(
        &'a self,
        names: &'a FileNames,
        former: FormerWindows,
        now: Position,
    ) -> impl Iterator<Item = (Window, FileFacts)> {
        let listed = self.ledger.listed().map(|(_, key, it)| (it.blake3_start(), key)).sorted_unstable().collect_vec();
        let shared = listed.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() > 1);
        let shared = BTreeMap::from_iter(shared.map(|holders| (holders[0].0, holders.iter().all_equal())));
        let contents = self.ledger.boxes().flat_map(|(_, ledger)| ledger.contents()).map(|(_, content)| content);
        let with_rows =
            contents.filter(|it| it.progress == Progress::Withdrawn || (it.is_split && !it.has_passed_to_heir()));
        let with_rows =
            BTreeMap::from_iter(with_rows.map(|it| (it.blake3_start(), it.progress == Progress::Withdrawn)).sorted());
        let mut parts = PartsByBox::of(self);
        self.ledger.boxes().flat_map(move |(node, ledger)| {
            let folders = ledger.all_sources().map(|(index, _)| index);
            let archives =
                folders.filter(|&it| ledger.may_be_archive(it) && ledger.has_collector_besides(it)).collect();
            let files = BoxFiles {
                data: self,
                node,
                ledger,
                shared: &shared,
                with_rows: &with_rows,
                former: &former,
                archives,
                now,
            }
            .all(parts.take(node), names);
            files.into_iter().map(|file| (home(&file), file)).sorted_by_key(|&(home, _)| home)
        })
    }
}

fn home(file: &FileFacts) -> Window {
    let windows = file.parts().map(|part| part.window).chain(file.claims.iter().map(|claim| claim.window));
    windows.chain(file.rejected_in.keys().copied()).max().or(file.named_through).unwrap_or(Window::EARLIEST)
}

impl BoxFiles<'_> {
    fn all(&self, mut parts: BTreeMap<Print, Vec<Part>>, names: &FileNames) -> Vec<FileFacts> {
        let mut files = BTreeMap::new();
        // A file of 0.3.0 may have a record under each of its digests. Its listings go with the one that counts them.
        for (key, content) in self.ledger.contents().sorted_by_key(|(_, it)| it.windows.is_empty()) {
            let mut file = self.file(key, &content, parts.remove(&content.blake3_start()).unwrap_or_default());
            self.add_doubts(&mut file, &content);
            self.add_met_claims(&mut file, &content);
            files.insert(key, file);
        }
        for (source, key, rejection) in &self.ledger.rejections {
            let file = files.entry(*key).or_insert_with(|| self.file(*key, &Content::of_source(*source), Vec::new()));
            file.add_name(&rejection.name);
            if file.flaw.is_none() {
                file.rejection = Some((rejection.name.clone(), rejection.reason.clone()));
                let kept = rejection.windows.iter().filter(|window| self.data.windows.contains_key(window));
                file.rejected_in = kept.map(|&window| (window, self.now)).collect();
            }
        }
        for (key, name) in names.of_box(&self.data.table.name, self.node) {
            files.entry(key).and_modify(|file| file.add_name(name));
        }
        let of_other_folders = self.add_open_claims(&mut files);
        // Only jobs still know of these.
        let forgotten = parts.into_values().map(|parts| self.file(parts[0].file.content, &Content::default(), parts));
        files.into_values().chain(of_other_folders).chain(forgotten).collect()
    }

    fn file(&self, sha256: Digest, content: &Content, parts: Vec<Part>) -> FileFacts {
        let mut file = FileFacts {
            source: source_of(
                self.node,
                self.ledger.source_names().nth(content.source.into()).unwrap_or(Source::SPOOL),
            ),
            sha256,
            blake3: parts.first().map_or(sha256, |part| part.file.content),
            progress: match content.progress {
                Progress::Acknowledged if self.has_passed_on(content) => import::Progress::Awaited,
                Progress::Acknowledged => import::Progress::Acknowledged,
                Progress::Awaited => import::Progress::Awaited,
                Progress::Withdrawn => import::Progress::Withdrawn,
            },
            route: if content.is_split || content.windows.is_empty() { Route::Spooled } else { Route::Pushed },
            set_aside_rows: parts
                .iter()
                .filter(|it| it.ended_at.is_none())
                .map(|it| it.set_aside_rows)
                .max()
                .unwrap_or(0),
            named_through: content.named_through,
            excused_through: content.excused_through,
            ..FileFacts::default()
        };
        parts.iter().for_each(|part| file.add_name(&part.file.name));
        // It must fill its expired windows if it comes again, and its withdrawal must reach those of a former copy too.
        let expired = content.expired.iter().copied().filter(|_| content.is_split).collect();
        let gone = [(self.data.table.created_at + 1, expired), (0, self.former.of([sha256, file.blake3]))];
        file.add_listings(gone.map(|(added_at, windows)| self.gone_listing(added_at, windows)));
        file.add_listings(self.listings(content, parts));
        file
    }

    /// Another box has listed it in this one's place. It is then as if it had not come, and unlike a file without rows.
    fn has_passed_on(&self, content: &Content) -> bool {
        match self.with_rows.get(&content.blake3_start()) {
            Some(true) => content.windows.is_empty(),
            known => content.has_passed_to_heir() && (!content.is_split || known.is_some()),
        }
    }

    fn listings(&self, content: &Content, parts: Vec<Part>) -> Vec<Listing> {
        let alterations = |at: Position| self.data.replaced_definitions.range(..at).count() as u32;
        let definition_at = |at: Position| {
            self.data.replaced_definitions.range(at..).next().map_or(&self.data.table.definition, |(_, text)| text)
        };
        let first_reading = parts.iter().map(|part| alterations(part.added_at)).min();
        let mut by_head = BTreeMap::<_, BTreeMap<_, _>>::new();
        for Part { window, file, added_at, ended_at, was_succeeded, .. } in parts {
            let head = (added_at, ended_at, was_succeeded, file.node, file.segment, file.name.clone());
            by_head.entry(head).or_default().insert(window, file.into());
        }
        let listings = by_head.into_iter().map(|((added_at, ended_at, was_succeeded, _, _, name), files)| {
            let head = Head {
                is_by_time: content.is_split || (ended_at.is_some() && Label::parse(&name).is_some()),
                // A file that was read again for a new column is other input than it was.
                reading: if Some(alterations(added_at)) > first_reading {
                    Head::reading_by(definition_at(added_at))
                } else {
                    0
                },
                added_at,
                ended_at,
                withdrawn_at: ended_at.filter(|_| !was_succeeded),
                ..Head::default()
            };
            Listing::new(head, &Vec::from_iter(files))
        });
        listings.collect()
    }

    /// It is only known that the file had rows in these windows.
    fn gone_listing(&self, added_at: Position, windows: BTreeSet<Window>) -> Listing {
        let (segment, name, content, rows, objects) = Default::default();
        let empty = File { node: self.node, segment, name, content, rows, objects };
        let parts = Vec::from_iter(windows.into_iter().map(|window| (window, empty.clone().into())));
        Listing::new(Head { is_by_time: true, added_at, ..Head::default() }, &parts)
    }

    /// Its rows are kept in a window only if an operator's word has settled every doubt about them there.
    fn add_doubts(&self, file: &mut FileFacts, content: &Content) {
        let (key, source) = ((self.node, file.sha256), self.ledger.source(content.source));
        let (guards, equal_files) = (&self.data.ledger.refused_rows, &self.data.ledger.equal_files);
        let mut open = BTreeSet::new();

        let guarded = Vec::from_iter(content.windows.iter().filter_map(|&it| Some((it, guards.get(it, key)?))));
        if guarded.iter().any(|(_, guard)| guard.is_refused || guard.has_rival) {
            let reason = self.ledger.rejection(file.sha256).map(|it| it.reason.as_str());
            file.flaw = Some(reason.unwrap_or("some of its rows were refused").to_owned());
            for (window, guard) in guarded {
                let has_word = guard.is_kept()
                    || content.progress == Progress::Acknowledged
                    || Some(window) <= content.excused_through
                    || !source.counts()
                    || self.ledger.struck_off(window).contains(&file.sha256);
                open.extend((guard.has_rival || !has_word).then_some(window));
            }
        }
        if let Some(&was_known) = self.shared.get(&content.blake3_start()).filter(|_| !content.windows.is_empty()) {
            file.is_shared = true;
            open.extend(content.windows.iter().filter(|_| !was_known || equal_files.undecided.contains(&key)));
        }
        if self.archives.contains(&content.source) && content.unnamed().any(|it| !source.has_sent_receipt(it)) {
            file.suspicion = Some("came from a folder that may be an archive".into());
            open.extend(content.unnamed());
        }
        if let Some(doubt) = equal_files.doubts.get(&key) {
            open.extend(&doubt.windows);
            file.suspicion = match doubt.cause {
                Cause::SourceEnded | Cause::Unowed => file.suspicion.take(),
                Cause::Withdrawn => Some(format!("was withdrawn from {} before", doubt.other.0)),
                Cause::WithdrawnBefore => Some("was withdrawn before the table was made again".into()),
                Cause::SameRows => Some("has the same rows as a file from another folder".into()),
            };
        }
        if file.flaw.is_some() || file.suspicion.is_some() || file.is_shared {
            file.kept = content.windows.iter().filter(|it| !open.contains(it)).map(|&it| (it, self.now)).collect();
        }
    }

    /// A receipt forgot the files that had come. One that is named, and has rows in its window, will have been on it.
    fn add_met_claims(&self, file: &mut FileFacts, content: &Content) {
        let pusher = || self.ledger.sources.iter().find(|source| !source.is_spool());
        let source = if content.is_split { Some(self.ledger.source(content.source)) } else { pusher() };
        let Some(source) = source.filter(|_| content.progress == Progress::Acknowledged) else { return };
        let live = file.parts().filter(|part| part.head.ended_at.is_none() && !part.head.name.is_empty());
        let live = live.map(|part| (part.window, Label::bare(&part.head.name))).sorted().collect_vec();
        for twins in live.chunk_by(|a, b| a.0 == b.0) {
            let window = twins[0].0;
            let names = Vec::from_iter(twins.iter().take(content.named_in(window)).map(|(_, name)| name.clone()));
            if names.len() > 1 || (names.len() == 1 && source.has_sent_receipt(window)) {
                file.claims.push(self.claim(&source.name, window, names));
            }
        }
    }

    /// The same bytes from two folders of a box were one file, and are two now. Gives the second of each.
    fn add_open_claims(&self, files: &mut BTreeMap<Digest, FileFacts>) -> impl Iterator<Item = FileFacts> + use<> {
        let mut others = BTreeMap::new();
        for (index, source) in self.ledger.all_sources() {
            let blank = |key| self.file(key, &Content::of_source(index), Vec::new());
            let own = source_of(self.node, &source.name);
            for (&window, account) in source.accounts.iter().filter(|(it, _)| self.data.windows.contains_key(it)) {
                for (&key, names) in &account.awaited {
                    let mut file = files.entry(key).or_insert_with(|| blank(key));
                    let is_own =
                        file.source == own || (own.name == Source::SPOOL && file.source.name == Source::INGEST);
                    if source.is_spool() && !is_own {
                        file = others.entry((index, key)).or_insert_with(|| blank(key));
                        file.named_through = Some(window);
                    }
                    file.claim(self.claim(&source.name, window, names.clone()));
                }
                for &key in account.struck_off.iter().filter(|key| !self.is_awaited(window, key)) {
                    let file = files.entry(key).or_insert_with(|| blank(key));
                    file.struck_off.insert(window, self.now);
                    if account.has_receipt && file.source == own {
                        file.claim(self.claim(&source.name, window, vec![file.name()]));
                    }
                }
            }
        }
        others.into_values()
    }

    fn is_awaited(&self, window: Window, key: &Digest) -> bool {
        self.ledger.sources().any(|source| source.awaits(window, *key))
    }

    fn claim(&self, source: &str, window: Window, names: Vec<String>) -> Claim {
        Claim { window, source: source_of(self.node, source), is_pushed: source == Source::INGEST, names, at: self.now }
    }
}
