//! A pushed file goes under one window, whole. A query of a range of time must still find its rows.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::Window;

use crate::{Rule, Rules};

/// Past this, the two nearest are taken for one. Version 1 takes them all for one.
const RUNS_MAX: usize = 64;

/// The other windows to which rows of a window belong by their time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Spills(#[n(0)] pub(crate) BTreeSet<(Window, Window)>);

impl Spills {
    pub fn add(&mut self, window: Window) {
        self.add_run((window, window));
    }

    pub fn add_run(&mut self, run: (Window, Window)) {
        self.add_run_by(Rules::V2, run);
    }

    pub(crate) fn add_run_by(&mut self, rules: Rules, (first, last): (Window, Window)) {
        if self.0.iter().all(|run| first < run.0 || run.1 < last) {
            self.0.insert((first, last));
        }
        if self.0.len() > RUNS_MAX && rules.has(Rule::KnownResends) {
            let pairs = self.0.iter().copied().tuple_windows();
            let (a, b) =
                pairs.min_by_key(|(a, b)| b.0.start_unix_s.saturating_sub(a.1.start_unix_s)).expect("there are many");
            self.0.retain(|run| ![a, b].contains(run));
            self.0.insert((a.0, a.1.max(b.1)));
        } else if self.0.len() > RUNS_MAX {
            self.0 = self.0.iter().copied().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).into_iter().collect();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn reach(&self, range: &Range<Window>) -> bool {
        self.0.iter().any(|&(first, last)| first < range.end && range.start <= last)
    }
}
