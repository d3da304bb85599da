//! What such a history is made of, and how a seed gives one.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::step::{BOXES, BoxId, WINDOWS, Window};

/// Each has four rows, in two windows. The first row of the last is bad, unless the table is lenient.
pub const EXPORTS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    Spool(BoxId),
    /// It spools, pushes and loads, through any box.
    Named,
    Loader,
    Stream,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct File {
    pub source: Source,
    /// A stream's are past [`EXPORTS`].
    pub content: u8,
    /// 0 for none.
    pub packing: u8,
    /// Only a lenient table can read it. Without the footer, it is the mended copy.
    pub has_footer: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Options {
    /// Moves every row to the next window.
    pub has_zone: bool,
    /// Changes every value.
    pub has_null: bool,
    pub is_lenient: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Spool,
    /// Its box crashes after the first entry.
    HalfSpool,
    /// Into its first window.
    Push,
    Load,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// With `is_lost`, the keepers of an earlier copy do not confirm it.
    Send {
        file: File,
        way: Way,
        via: BoxId,
        is_lost: bool,
    },
    /// Every source vouches for all that it has sent.
    Vouch,
    Set(Options),
    /// From now on the first window is too old for all but a load.
    Age,
    Withdraw(File, Window),
    Dismiss {
        window: Window,
        keep_rows: bool,
    },
    WriteOff {
        segment: u16,
        window: Window,
    },
    Expire(Window),
    Run {
        window: Window,
        without: Option<u16>,
    },
}

impl File {
    /// Its content, unpacked.
    pub fn text(self) -> (u8, bool) {
        (self.content, self.has_footer)
    }

    pub fn first_window(self) -> Window {
        usize::from(self.content % 2)
    }
}

/// Also says whether the table has a key.
pub fn history(seed: u64) -> (bool, Vec<Step>) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let has_key = rng.random_bool(0.4);
    let sources = [Source::Spool(0), Source::Spool(2), Source::Named, Source::Named, Source::Loader, Source::Stream];
    let mut files = Vec::from_iter((0..rng.random_range(1..5)).map(|_| {
        let source = sources[rng.random_range(0..sources.len() - usize::from(!has_key))];
        let content = rng.random_range(0..EXPORTS) + if source == Source::Stream { EXPORTS } else { 0 };
        let has_footer = matches!(source, Source::Spool(_)) && rng.random_bool(0.2);
        File { source, content, has_footer, packing: if source == Source::Stream { 0 } else { rng.random_range(0..3) } }
    }));
    let mended = files.iter().filter(|it| it.has_footer).map(|&it| File { has_footer: false, ..it });
    files.extend(Vec::from_iter(mended));
    let step = |rng: &mut SmallRng| {
        let (file, window) = (*files.choose(rng).expect("there is one"), rng.random_range(WINDOWS));
        let (ways, via): (&[_], _) = match file.source {
            Source::Spool(node) => (&[Way::Spool, Way::Spool, Way::Spool, Way::HalfSpool], node),
            Source::Named => (&[Way::Spool, Way::Spool, Way::HalfSpool, Way::Push, Way::Load], rng.random_range(BOXES)),
            Source::Loader => (&[Way::Load], rng.random_range(BOXES)),
            Source::Stream => (&[Way::Spool], rng.random_range(BOXES)),
        };
        match rng.random_range(0..40) {
            0..15 => {
                Step::Send { file, way: *ways.choose(rng).expect("there is one"), via, is_lost: rng.random_bool(0.3) }
            }
            15..21 => Step::Vouch,
            21..24 => Step::Set(Options { has_zone: rng.random(), has_null: rng.random(), is_lenient: rng.random() }),
            24 => Step::Age,
            25..27 => Step::Withdraw(file, file.first_window() + rng.random_range(0..2)),
            27..31 => Step::Dismiss { window, keep_rows: rng.random() },
            31 => Step::WriteOff { segment: rng.random_range(0..2), window },
            32..34 => Step::Expire(window),
            _ => Step::Run { window, without: rng.random_bool(0.3).then(|| rng.random_range(0..2)) },
        }
    };
    (has_key, (0..rng.random_range(8..40)).map(|_| step(rng)).collect())
}
