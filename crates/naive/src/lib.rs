//! Checks the catalog's state machine against a naive twin, and against its promise.
//!
//! A seed gives a history (`draw`) of steps (`step`). `play` says each to the `real` state and to the `model`, and
//! `compare` then asks both what every window holds and how every job stands (`results`). `waiting` checks
//! that results come. `promise` knows neither the rules nor the model. Nor does `rows`, which has histories of its own, as `loads` has.

mod compare;
mod draw;
pub mod loads;
mod model;
mod play;
mod promise;
mod real;
mod results;
pub mod rows;
mod sealing;
mod step;
mod waiting;

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use play::Play;
use step::Step;

/// How often each kind of outcome came up.
pub type Counts = BTreeMap<&'static str, u64>;
/// These histories take several times as long.
const SEALED_EVERY: u64 = 16;
pub const ENDED_EARLY: &str = "histories that end early, where the rules leave it open";
/// Of all histories. More would mean that the model shuns some kind of them.
pub const ENDED_EARLY_SHARE_MAX: f64 = 0.01;

type Check<T = ()> = Result<T, (Kind, String)>;

/// What the real state got wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Promise,
    Answer,
    Rows,
    Objects,
    Wholeness,
    Pin,
    Rerun,
    Current,
    Withdrawn,
    LaterRows,
    Served,
    Feed,
    Progress,
    Recovery,
    Snapshot,
    Panic,
}

macro_rules! ensure {
    ($holds:expr, $kind:expr, $($what:tt)*) => {
        if !$holds {
            return Err(($kind, format!($($what)*)));
        }
    };
}
use ensure;

pub struct Failure {
    pub seed: u64,
    pub kind: Kind,
    what: String,
    /// Up to the step that showed it.
    history: Vec<Step>,
}

pub fn play_seed(seed: u64) -> Result<Counts, Failure> {
    play(seed, &draw::history(seed))
}

fn play(seed: u64, history: &[Step]) -> Result<Counts, Failure> {
    let mut play = Play::new(history, seed.is_multiple_of(SEALED_EVERY));
    for (index, step) in history.iter().enumerate() {
        let checked =
            catch_unwind(AssertUnwindSafe(|| play.step(step))).unwrap_or(Err((Kind::Panic, "see above".into())));
        checked.map_err(|(kind, what)| Failure { seed, kind, what, history: history[..=index].to_vec() })?;
        play.count("steps");
        if play.log.model.is_left_open {
            play.count(ENDED_EARLY);
            break;
        }
    }

    Ok(play.counts)
}

impl Failure {
    /// Leaves out each step and each lag without which it still fails in the same kind of way.
    pub fn shrunk(mut self) -> Self {
        loop {
            let before = self.history.clone();
            for index in (0..before.len()).rev() {
                self.try_change(index, |history| _ = history.remove(index));
                self.try_change(index, |history| history[index].lag = 0);
            }
            if self.history == before {
                return self;
            }
        }
    }

    fn try_change(&mut self, index: usize, change: impl Fn(&mut Vec<Step>)) {
        if index < self.history.len() {
            let mut history = self.history.clone();
            change(&mut history);
            if let Some(failure) = play(self.seed, &history).err().filter(|it| it.kind == self.kind) {
                *self = failure;
            }
        }
    }

    /// The kinds of its steps.
    pub fn shape(&self) -> impl Eq + std::hash::Hash + use<> {
        Vec::from_iter(self.history.iter().map(|step| std::mem::discriminant(&step.action)))
    }

    pub fn steps(&self) -> usize {
        self.history.len()
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "FAILED seed {}\n  {:?}: {}", self.seed, self.kind, self.what)?;
        self.history.iter().try_for_each(|step| writeln!(f, "    {step:?}"))
    }
}
