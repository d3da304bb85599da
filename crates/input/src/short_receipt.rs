//! A receipt mostly names files that the log lists already, and their digests do not compress. So it may leave those out.

use itertools::Itertools;
use xorcast_model::{Digest, Window, cbor};

use crate::table::TableData;
use crate::{Intake, Label, Source};

/// A line of a receipt: a file's SHA-256 and its name.
pub type Line = (Digest, String);

impl Intake {
    /// For what does not look at a receipt's lines, or at what a load replaces.
    pub(crate) fn unwrapped(&self) -> &Self {
        match self {
            Self::ShortReceipt { receipt: inner, .. } | Self::Replacement { load: inner, .. } => inner,
            _ => self,
        }
    }

    /// The same receipt without the lines that the log is thought to know, if they are all in it.
    pub fn shortened(&self, listed: &[Line]) -> Option<Self> {
        let mut receipt = self.clone();
        let Self::Receipt { files, .. } = &mut receipt else { return None };
        // The first of two names for the same bytes is the one that is kept.
        let can_be = files.iter().map(|(sha256, _)| sha256).all_unique() && listed.iter().all(|it| files.contains(it));
        let left_out = Vec::from_iter(files.extract_if(.., |it| listed.contains(it)));
        (can_be && !left_out.is_empty())
            .then(|| Self::ShortReceipt { receipt: Box::new(receipt), left_out: digest_of(left_out) })
    }
}

fn digest_of(lines: Vec<Line>) -> Digest {
    Digest::of(&cbor::encode(&Vec::from_iter(lines.into_iter().sorted())))
}

impl TableData {
    /// `None` unless the lines that were left out are just those of the source's other files in the window.
    pub fn lengthen(&mut self, mut receipt: Intake, left_out: Digest) -> Option<Intake> {
        let Intake::Receipt { ref source, window, ref mut files, .. } = receipt else { return None };
        let mut others = self.lines_of(source, window);
        others.retain(|(sha256, _)| files.iter().all(|it| it.0 != *sha256));
        files.extend_from_slice(&others);
        (digest_of(others) == left_out).then_some(receipt)
    }

    fn lines_of(&mut self, source: &Source, window: Window) -> Vec<Line> {
        let mut lines = Vec::new();
        for id in self.shelf.blocks_begun_in(window, &source.holder()) {
            self.shelf.open(id);
            for file in self.shelf.files(id).iter() {
                let part = file.live_parts(&self.expiries).find(|part| part.window == window);
                lines.extend(part.map(|part| (file.sha256, Label::bare(&part.head.name))));
            }
        }
        lines
    }
}
