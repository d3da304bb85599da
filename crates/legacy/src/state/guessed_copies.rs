//! Only for entries under the second rules, which must replay as they did. Change nothing here.
//!
//! Those rules guessed from names and counts whether a file was the mended copy of a refused one. See `refused_rows` for
//! what has replaced them.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::{Digest, NodeId, Window};

use super::content::{Content, Progress};
use super::tables::TableData;
use super::{File, Label, Refusal, State};

/// `07-mended.csv` is a copy of `07.csv`, and `07-north.csv` is not.
const MENDED_WORDS: [&str; 3] = ["mended", "fixed", "corrected"];
const SUFFIXES: [&str; 5] = ["csv", "parquet", "gz", "zst", "zstd"];
/// A collector that gives all its files one name shows that within so many windows on either side.
const NEIGHBOURS_SEARCHED: usize = 4;

/// What has come of a refused file since.
#[derive(PartialEq)]
enum Mending {
    /// Nothing, or no more than the rows that were set aside.
    Besides,
    Whole,
    Unclear,
}

/// The rows of one file.
struct Shape {
    listed: BTreeMap<Window, u64>,
    set_aside: u64,
}

impl Shape {
    /// Each window has the rows of `refused`, and none has more than those that were set aside.
    fn fits(&self, refused: &Self) -> bool {
        let gains = refused.listed.iter().map(|(window, &rows)| self.listed.get(window)?.checked_sub(rows));
        gains.sum::<Option<u64>>().is_some_and(|gained| gained <= refused.set_aside)
    }

    fn could_hold_most_of(&self, refused: &Self) -> bool {
        let shared = refused.listed.iter().filter_map(|(window, rows)| Some(rows.min(self.listed.get(window)?)));
        shared.sum::<u64>() > refused.listed.values().sum::<u64>() / 2
    }
}

impl State {
    /// Before a window's refused files are dismissed. Listed rows go if their mended copy has come, and stay if it cannot
    /// have. Otherwise the operator must say what is to become of them.
    pub(super) fn withdraw_mended(&mut self, table: &str, window: Window) -> Result<bool, Refusal> {
        let (data, mut mended) = (&self.tables[table], Vec::new());
        for (sha256, content, file) in data.refused_listings(window) {
            match data.mending(window, &content, &file) {
                Mending::Besides => {}
                Mending::Whole => mended.push((file.node, sha256, file.name)),
                Mending::Unclear => {
                    return Err(Refusal::Invalid(format!(
                        "{} rows of the refused file {:?} of {} still count in window {window}. If a mended file has \
                         them too, run `table withdraw --file {sha256}`. To keep them, run `table declare-lost` for that \
                         box and window",
                        file.rows,
                        Label::bare(&file.name),
                        file.node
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
    /// A file called `name` has just come, whole or but for rows that were set aside. If it may repeat the listed rows of a refused one, their windows wait
    /// for an operator, even one who has chosen to keep them.
    pub fn await_dismissal(&mut self, node: NodeId, sha256: Digest, name: &str) {
        let Some((ledger, new)) = self.ledger.of(node).and_then(|it| Some((it, it.content(sha256)?))) else { return };
        let (new_windows, mut doubled) = (BTreeSet::from_iter(&new.windows), Vec::new());
        for (refused, rejection) in ledger.rejections().filter(|&(refused, _)| refused != sha256) {
            let overlaps = |it: &Content| it.is_split && it.windows.iter().any(|window| new_windows.contains(window));
            let Some(content) = ledger.content(refused).filter(overlaps) else { continue };
            let [old, new] =
                [&content, &new].map(|it| self.shape(node, &content.windows, |file| it.is_listed_as(file)));
            let is_suspect = is_namesake(name, &rejection.name) || ledger.has_struck_off(refused);
            if new.fits(&old) || (is_suspect && new.could_hold_most_of(&old)) {
                let name = rejection.name.strip_suffix("-rows").unwrap_or(&rejection.name);
                doubled.extend(old.listed.into_keys().map(|window| (content.source, window, refused, name.to_owned())));
            }
        }
        for (source, window, sha256, name) in doubled {
            self.ledger.of_mut(node).await_rest(source, window, sha256, &name);
        }
    }

    fn shape(&self, node: NodeId, windows: &[Window], is_meant: impl Fn(&File) -> bool) -> Shape {
        let listings = self.of_box_in(&windows.iter().copied().collect(), node, is_meant);
        let set_aside = listings.iter().map(|(window, file)| self.set_aside_rows(*window, file)).max().unwrap_or(0);
        Shape { listed: listings.into_iter().map(|(window, file)| (window, file.rows)).collect(), set_aside }
    }

    fn set_aside_rows(&self, window: Window, file: &File) -> u64 {
        self.windows[&window].set_aside_rows.get(&(file.node, file.name.clone())).copied().unwrap_or(0)
    }

    fn refused_listings(&self, window: Window) -> Vec<(Digest, Content, File)> {
        let refused = self.ledger.boxes().flat_map(|(node, ledger)| {
            ledger.rejections_in(window).filter_map(move |(sha256, _)| Some((node, sha256, ledger.content(sha256)?)))
        });
        let listed = refused.filter(|(.., content)| content.is_split && content.windows.contains(&window));
        let with_listing = listed.filter_map(|(node, sha256, content)| {
            let file = self.of_box(window, node).into_iter().find(|file| content.is_listed_as(file))?;
            Some((sha256, content, file))
        });
        with_listing.collect()
    }

    /// Goes by the box's other files in the window: by their names, and by how many rows they have.
    fn mending(&self, window: Window, content: &Content, refused: &File) -> Mending {
        let (node, ledger) = (refused.node, self.ledger.of(refused.node).expect("it has the file"));
        let rejected = ledger.rejections().filter_map(|(sha256, _)| ledger.content(sha256));
        let rejected = Vec::from_iter(rejected.filter(|it| it.progress == Progress::Awaited && it.is_split));
        let is_sound = |file: &File| !rejected.iter().any(|content| content.is_listed_as(file));
        let (sound, unsound): (Vec<_>, Vec<_>) = self.of_box(window, node).into_iter().partition(is_sound);
        let refused_at = self.added_at(window, node, &refused.name);
        let is_later = |it: &&File| self.added_at(window, node, &it.name) > refused_at;
        let shape = self.shape(node, &content.windows, |it| content.is_listed_as(it));
        let shape_of = |file: &File| self.shape(node, &content.windows, |it| it.content == file.content);
        let is_copy = |it: &File| {
            let copy = shape_of(it);
            // Or it may be just the rows that were set aside.
            let has_more = copy.listed.values().sum::<u64>() > shape.set_aside;
            // Another collector may use the same names for other meters.
            let is_from_its_source = || ledger.source_of(it) == ledger.source_of(refused);
            let mends_only_it = unsound.iter().filter(|other| is_named_as_copy(&it.name, &other.name)).count() <= 1;
            copy.fits(&shape)
                && has_more
                && mends_only_it
                && is_from_its_source()
                && self.is_only_one_named_so(window, it, is_sound)
        };
        if sound.iter().filter(is_later).any(|it| is_named_as_copy(&it.name, &refused.name) && is_copy(it)) {
            return Mending::Whole;
        }
        // A spool with a backlog takes its newest file first.
        if sound.iter().any(|it| !is_later(&it) && is_namesake(&it.name, &refused.name) && shape_of(it).fits(&shape)) {
            return Mending::Unclear;
        }
        let namesakes =
            || sound.iter().chain(&unsound).filter(is_later).filter(|it| is_namesake(&it.name, &refused.name));
        let could_hold_it = |it: &File| it.rows >= refused.rows;
        let all_set_aside: u64 = unsound.iter().map(|it| self.set_aside_rows(window, it)).sum();
        let mends_another =
            |it: &File| unsound.iter().any(|other| other.name != refused.name && is_namesake(&it.name, &other.name));
        let rest = || sound.iter().filter(is_later).filter(|it| !mends_another(it));
        let are_few = !rest().any(could_hold_it) && rest().map(|it| it.rows).sum::<u64>() <= all_set_aside;
        let has_the_rest = namesakes().any(|it| is_sound(it) && it.rows <= shape.set_aside);
        if (are_few || has_the_rest) && !namesakes().any(could_hold_it) { Mending::Besides } else { Mending::Unclear }
    }

    /// A name that its collector uses again and again says nothing of a file.
    fn is_only_one_named_so(&self, window: Window, file: &File, is_sound: impl Fn(&File) -> bool) -> bool {
        let earlier = self.windows.range(..window).rev().take(NEIGHBOURS_SEARCHED);
        let near = earlier.chain(self.windows.range(window..).take(NEIGHBOURS_SEARCHED + 1)).map(|(&it, _)| it);
        let name = Label::bare(&file.name);
        let named = self.of_box_in(&near.collect(), file.node, |it| Label::bare(&it.name) == name && is_sound(it));
        named.iter().map(|(_, it)| it.content).all_equal()
    }
}

/// What a name has after the stem of the refused file's and a separator. It is empty for the same name.
fn addition(label: &str, refused: &str) -> Option<String> {
    let (name, refused) = (Label::bare(label), Label::bare(refused));
    let refused = refused.strip_suffix("-rows").unwrap_or(&refused);
    let stem = [".csv", ".parquet"].iter().find_map(|it| refused.split_once(it)).map_or(refused, |(stem, _)| stem);
    let rest = if name == refused { Some("") } else { name.strip_prefix(stem)?.strip_prefix(['.', '-', '_', ' ']) };
    rest.map(str::to_ascii_lowercase)
}

/// The same name, or that and any word.
fn is_namesake(label: &str, refused: &str) -> bool {
    addition(label, refused).is_some_and(|it| it.is_empty() || it.starts_with(char::is_alphabetic))
}

fn is_named_as_copy(label: &str, refused: &str) -> bool {
    addition(label, refused).is_some_and(|it| {
        let words = it.split(|c: char| !c.is_alphanumeric()).filter(|word| !SUFFIXES.contains(word));
        it.is_empty() || words.exactly_one().is_ok_and(|word| MENDED_WORDS.contains(&word))
    })
}
