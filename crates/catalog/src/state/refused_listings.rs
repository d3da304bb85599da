//! A refused file of which rows are listed: too many of its others have no plausible time, or a later part of it could not
//! be stored, or it was taken before and is refused when it comes again. Its mended copy must not count beside those rows.

use xorcast_model::{Digest, NodeId, Window};

use super::content::Progress;
use super::tables::TableData;
use super::{File, Label, Refusal, State};

/// What has come of a refused file since.
#[derive(PartialEq)]
enum Mending {
    /// Nothing, or no more than the rows that were set aside.
    Besides,
    Whole,
    Unclear,
}

impl State {
    /// Before a window's refused files are dismissed. Listed rows go if their mended copy has come, and stay if it cannot
    /// have. Otherwise the operator must say what is to become of them.
    pub(super) fn withdraw_mended(&mut self, table: &str, window: Window) -> Result<bool, Refusal> {
        let (data, mut mended) = (&self.tables[table], Vec::new());
        for (node, sha256, file) in data.refused_listings(window) {
            match data.mending(window, &file) {
                Mending::Besides => {}
                Mending::Whole => mended.push((node, sha256, file.name)),
                Mending::Unclear => {
                    return Err(Refusal::Invalid(format!(
                        "{} rows of the refused file {:?} of {node} still count in window {window}. If a mended file has \
                         them too, `table withdraw` this one. To keep them, run `table declare-lost` for that box and window",
                        file.rows,
                        Label::bare(&file.name)
                    )));
                }
            }
        }
        mended
            .iter()
            .try_for_each(|(node, sha256, name)| self.withdraw_listing(table, *node, *sha256, window, name))?;
        Ok(!mended.is_empty())
    }
}

impl TableData {
    /// A file called `name` has just come whole. If it is the mended copy of one whose rows an operator has chosen to keep,
    /// their windows wait for the operator again.
    pub fn await_dismissal(&mut self, node: NodeId, name: &str) {
        let Some(ledger) = self.ledger.of(node) else { return };
        let namesakes = ledger.rejections().filter(|(_, rejection)| is_namesake(name, &rejection.name));
        let mut doubled = Vec::new();
        for (sha256, content) in namesakes.filter_map(|(sha256, _)| Some((sha256, ledger.content(sha256)?))) {
            let listings =
                self.of_box_in(&content.windows.iter().copied().collect(), node, |it| content.is_listed_as(it));
            if content.is_split && listings.iter().any(|(window, file)| self.mending(*window, file) == Mending::Whole) {
                doubled.extend(listings.into_iter().map(|(window, file)| (content.source, window, sha256, file.name)));
            }
        }
        for (source, window, sha256, name) in doubled {
            self.ledger.of_mut(node).await_rest(source, window, sha256, &name);
        }
    }

    fn refused_listings(&self, window: Window) -> Vec<(NodeId, Digest, File)> {
        let refused = self.ledger.boxes().flat_map(|(node, ledger)| {
            ledger.rejections_in(window).filter_map(move |(sha256, _)| Some((node, sha256, ledger.content(sha256)?)))
        });
        let listed = refused.filter(|(.., content)| content.is_split && content.windows.contains(&window));
        let with_listing = listed.filter_map(|(node, sha256, content)| {
            Some((node, sha256, self.of_box(window, node).into_iter().find(|file| content.is_listed_as(file))?))
        });
        with_listing.collect()
    }

    /// Goes by the box's later files in the window: by their names, and by how many rows they have.
    fn mending(&self, window: Window, refused: &File) -> Mending {
        let (node, set_aside) = (refused.node, &self.windows[&window].set_aside_rows);
        let set_aside_of = |file: &File| set_aside.get(&(node, file.name.clone())).copied().unwrap_or(0);
        let rejected = self
            .ledger
            .of(node)
            .into_iter()
            .flat_map(|ledger| ledger.rejections().filter_map(|(sha256, _)| ledger.content(sha256)));
        let rejected =
            Vec::from_iter(rejected.filter(|it| it.progress == Progress::Awaited && it.windows.contains(&window)));
        let is_sound = |file: &&File| !rejected.iter().any(|content| content.is_listed_as(file));
        let (files, refused_at) = (self.of_box(window, node), self.added_at(window, node, &refused.name));
        let later = Vec::from_iter(files.iter().filter(|it| self.added_at(window, node, &it.name) > refused_at));
        let namesakes = || later.iter().copied().filter(|it| is_namesake(&it.name, &refused.name));
        let (could_hold_it, lacking_rows) = (|it: &File| it.rows >= refused.rows, set_aside_of(refused));
        if namesakes().filter(is_sound).any(|it| could_hold_it(it) && it.rows > lacking_rows) {
            return Mending::Whole;
        }
        let all_set_aside: u64 = files.iter().filter(|it| !is_sound(it)).map(set_aside_of).sum();
        let others = Vec::from_iter(files.iter().filter(|it| !is_sound(it) && it.name != refused.name));
        let mends_another = |it: &File| others.iter().any(|other| is_namesake(&it.name, &other.name));
        let sound = || later.iter().copied().filter(|it| is_sound(it) && !mends_another(it));
        let are_few = !sound().any(could_hold_it) && sound().map(|it| it.rows).sum::<u64>() <= all_set_aside;
        let has_the_rest = namesakes().filter(is_sound).any(|it| it.rows <= lacking_rows);
        if (are_few || has_the_rest) && !namesakes().any(could_hold_it) { Mending::Besides } else { Mending::Unclear }
    }
}

/// The same name, or that and a word: `07.csv`, `07-mended.csv`.
fn is_namesake(label: &str, refused: &str) -> bool {
    let name = Label::bare(refused);
    let name = name.strip_suffix("-rows").unwrap_or(&name);
    let stem = [".csv", ".parquet"].iter().find_map(|it| name.split_once(it)).map_or(name, |(stem, _)| stem);
    let addition = label.strip_prefix(stem).and_then(|rest| rest.strip_prefix(['.', '-', '_', ' ']));
    Label::bare(label) == name || addition.is_some_and(|it| it.starts_with(char::is_alphabetic))
}
