//! The facts about one file, which is some bytes from one source.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, Window};

use crate::listing::{Head, Listing, Part};
use crate::window::Expiries;
use crate::{Label, Position, Route, Source, TableId};

const NAMES_MAX: usize = 16;
const REASON_CHARS_MAX: usize = 500;

/// When something was said of a file in each window. It lapses when that window expires.
pub type Said = BTreeMap<Window, Position>;

/// A file that has been delivered, refused or named by a receipt.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct FileFacts {
    #[n(0)]
    pub table: TableId,
    #[n(1)]
    pub source: Source,
    /// A file whose SHA-256 is not known goes by its BLAKE3 until it comes again.
    #[n(2)]
    pub sha256: Digest,
    #[n(3)]
    pub blake3: Digest,
    #[n(4)]
    pub progress: Progress,
    #[n(5)]
    pub route: Route,
    /// Oldest first. Those that have ended or expired tell which jobs hold the file.
    #[n(6)]
    pub listings: Vec<Listing>,
    /// The latest that it has come under.
    #[n(7)]
    pub names: Vec<String>,
    #[n(8)]
    pub set_aside_rows: u64,
    #[n(9)]
    pub claims: Vec<Claim>,
    /// The last window whose receipt has named it.
    #[n(10)]
    pub named_through: Option<Window>,
    /// An operator has stood in for this window's receipt, which might have named it.
    #[n(11)]
    pub excused_through: Option<Window>,
    /// No receipt of these windows waits for it. If it comes after all, it counts.
    #[n(12)]
    pub struck_off: Said,
    /// Its name and the reason, if it could not be read, and the windows in which to show that.
    #[n(13)]
    pub rejection: Option<(String, String)>,
    #[n(14)]
    pub rejected_in: Said,
    #[n(15)]
    pub flaw: Option<String>,
    /// Why else it is in doubt. It completes "a file, which".
    #[n(16)]
    pub suspicion: Option<String>,
    /// Another file is known to have the same content, so its windows must look for equal files.
    #[n(17)]
    pub is_shared: bool,
    /// An operator has said that its rows count.
    #[n(18)]
    pub kept: Said,
    /// When it came, if its bytes had been withdrawn. That goes into its digest, or it would clear the results that hold them.
    #[n(19)]
    pub suspected_at: Option<Position>,
    /// The SHA-256 of its content, if it is compressed.
    #[n(20)]
    pub unpacked: Option<Digest>,
    /// Its flaw is only that a box refused these bytes then, after they had been read soundly.
    #[n(21)]
    pub refused_since: Option<Position>,
    /// An operator has let it count in these windows, though no receipt names it there. Version 1 has `excused_through`.
    #[n(22)]
    pub excused_in: Option<Said>,
    /// From then on each whole push of it needs a line in its own window's receipt.
    #[n(23)]
    pub pushed_apart_at: Option<Position>,
    /// It had come, and had no equal, when a copy came at this position.
    #[n(24)]
    pub copied_at: Option<Position>,
    /// Any file that came after this may be its mended copy. Version 1 has only `rejected_in`.
    #[n(25)]
    pub first_refused_at: Option<Position>,
    /// The SHA-256 of the files that `suspicion` rests on, while no receipt has named this one.
    #[n(26)]
    pub possible_menders: Option<Vec<Digest>>,
    /// Any file with the same rows has it too, in whatever order or format.
    #[n(27)]
    pub row_digest: Option<Digest>,
    /// When some of its windows were pushed, if the others have yet to follow and no receipt would show that.
    #[n(28)]
    pub pushed_in_part_at: Option<Position>,
    /// The source of the load that brought it, or of a withdrawn one for which it counts as a copy. From version 3 on.
    #[n(29)]
    pub loaded_by: Option<Source>,
    /// The times of the debts that its load has paid. They are owed again if it is withdrawn. From version 4 on.
    #[n(30)]
    pub paid_for: Option<Box<crate::times::Times>>,
}

/// A file that an operator's command is about.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MeantFile {
    #[n(0)]
    pub source: Source,
    #[n(1)]
    pub sha256: Digest,
    #[n(2)]
    pub name: String,
    /// Those that count, in all its windows.
    #[n(3)]
    pub rows: u64,
}

impl fmt::Display for MeantFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} ({:.16}) of {}", self.name, self.sha256.to_string(), self.source)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Progress {
    /// Some of its rows may be listed.
    #[default]
    #[n(0)]
    Awaited,
    #[n(1)]
    Acknowledged,
    #[n(2)]
    Withdrawn,
}

/// The lines for these bytes in a source's receipts for one window.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Claim {
    #[n(0)]
    pub window: Window,
    #[n(1)]
    pub source: Source,
    #[n(2)]
    pub is_pushed: bool,
    /// A pusher's may have several, for twins.
    #[n(3)]
    pub names: Vec<String>,
    #[n(4)]
    pub at: Position,
}

/// Stands for any compressed file with this content. It differs from the plain file's digest, which is not withdrawn with it.
pub(crate) fn packed_copy_of(content: Digest) -> Digest {
    Digest::of(&[b"packed", &content.0[..]].concat())
}

pub(crate) fn shortened(reason: &str) -> String {
    reason.chars().take(REASON_CHARS_MAX).collect()
}

impl FileFacts {
    pub fn name(&self) -> String {
        self.names.first().cloned().unwrap_or_default()
    }

    /// The SHA-256 of its bytes, once they are unpacked.
    pub fn content(&self) -> Digest {
        self.unpacked.unwrap_or(self.sha256)
    }

    /// Files are equal if they have either in common. Of those that 0.5.0 stored, only the first may be known.
    pub fn likenesses(&self) -> [Digest; 2] {
        [self.blake3, self.content()]
    }

    /// Those by which it can be found.
    pub fn digests(&self) -> impl Iterator<Item = Digest> + use<> {
        self.unpacked.into_iter().chain([self.sha256]).chain(self.row_digest)
    }

    /// What the table remembers it by, once it is withdrawn.
    pub fn tombstones(&self) -> impl Iterator<Item = Digest> + use<> {
        [self.sha256].into_iter().chain(self.unpacked.map(packed_copy_of))
    }

    pub fn as_meant(&self, expiries: &Expiries) -> MeantFile {
        let (source, rows) =
            (self.source.clone(), self.live_parts(expiries).fold(0, |sum, it| it.rows.saturating_add(sum)));
        let name =
            self.names.iter().chain(self.claims.iter().flat_map(|it| &it.names)).next().cloned().unwrap_or_default();
        MeantFile { source, sha256: self.sha256, name, rows }
    }

    pub fn is_excused(&self, window: Window) -> bool {
        Some(window) <= self.excused_through || self.excused_in.as_ref().is_some_and(|it| it.contains_key(&window))
    }

    pub fn excuse(&mut self, windows: impl IntoIterator<Item = Window>, now: Position) {
        self.excused_in.get_or_insert_default().extend(windows.into_iter().map(|window| (window, now)));
    }

    pub fn end_excuses(&mut self, is_meant: impl Fn(Window) -> bool) {
        self.excused_in.iter_mut().for_each(|said| said.retain(|&window, _| !is_meant(window)));
    }

    pub fn add_name(&mut self, label: &str) {
        let name = Label::bare(label);
        if !self.names.contains(&name) {
            self.names.drain(..self.names.len().saturating_sub(NAMES_MAX - 1));
            self.names.push(name);
        }
    }

    /// Whether no source has brought or named it in this table.
    pub fn is_blank(&self) -> bool {
        self.progress == Progress::Awaited
            && self.names.is_empty()
            && self.named_through.is_none()
            && self.listings.iter().all(|it| it.head.added_at < self.table)
    }

    /// A push of a file that a spool accounts for does not make the box a second source.
    pub fn hear_from(&mut self, source: &Source) {
        if source.name != Source::INGEST {
            self.source.clone_from(source);
        }
    }

    /// An operator who kept the file did not know of a flaw that is found later.
    pub fn set_flaw(&mut self, flaw: Option<&str>) {
        if self.flaw.is_none() && flaw.is_some() {
            self.kept.clear();
        }
        (self.flaw, self.refused_since) = (flaw.map(shortened), None);
    }

    pub fn set_suspicion(&mut self, why: String) {
        (self.suspicion, self.possible_menders) = (Some(why), None);
    }

    pub fn claim(&mut self, claim: Claim) {
        let is_same =
            |it: &&mut Claim| (it.window, &it.source, it.is_pushed) == (claim.window, &claim.source, claim.is_pushed);
        match self.claims.iter_mut().find(is_same) {
            Some(earlier) if earlier.names.len() < claim.names.len() => *earlier = claim,
            Some(_) => {}
            None => self.claims.push(claim),
        }
    }

    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        self.listings.iter().flat_map(Listing::parts)
    }

    /// Those that a job would read now.
    pub fn live_parts(&self, expiries: &Expiries) -> impl Iterator<Item = Part<'_>> {
        self.parts().filter(|part| expiries.is_live(part))
    }

    /// Gives whether there were any such parts.
    pub fn change_parts(&mut self, is_meant: impl Fn(&Part) -> bool, change: impl Fn(&mut Head)) -> bool {
        let mut meant = Vec::from_iter(self.listings.iter_mut().filter_map(|it| it.split_off(&is_meant)));
        meant.iter_mut().for_each(|it| change(&mut it.head));
        let did_change = !meant.is_empty();
        self.add_listings(meant);
        did_change
    }

    pub fn add_listings(&mut self, listings: impl IntoIterator<Item = Listing>) {
        self.listings.extend(listings);
        self.listings.retain(|it| !it.is_empty());
        self.listings.sort_by_key(|it| it.head.added_at);
    }

    /// These parts are wrong, by a word that was given `at` some position: for later jobs, and in all that hold them.
    pub fn take_back(&mut self, is_meant: impl Fn(&Part) -> bool, at: Position, now: Position) -> bool {
        self.change_parts(
            |part| part.head.withdrawn_at.is_none() && is_meant(part),
            |head| (head.ended_at, head.withdrawn_at) = (head.ended_at.or(Some(now)), Some(at)),
        )
    }

    /// A list takes room for four at its first, and most stay at one.
    pub fn shrink_to_fit(&mut self) {
        self.listings.shrink_to_fit();
        self.listings.iter_mut().for_each(Listing::shrink_to_fit);
        self.names.shrink_to_fit();
        self.claims.shrink_to_fit();
        self.claims.iter_mut().for_each(|it| it.names.shrink_to_fit());
    }

    /// Drops what has lapsed with its window or its table. A window's expiry does not visit every file that it concerns.
    pub fn catch_up(&mut self, table: TableId, expiries: &Expiries) {
        if self.table != table {
            let Self { source, sha256, blake3, listings, .. } = std::mem::take(self);
            *self = Self { table, source, sha256, blake3, listings, ..Self::default() };
        }
        self.claims.retain(|claim| expiries.after(claim.window, claim.at).is_none());
        for said in
            [&mut self.struck_off, &mut self.rejected_in, &mut self.kept].into_iter().chain(&mut self.excused_in)
        {
            said.retain(|&window, at| expiries.after(window, *at).is_none());
        }
        self.listings.iter_mut().for_each(|it| it.release_objects(|part| expiries.has_taken(part)));
    }
}
