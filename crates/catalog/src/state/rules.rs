//! How the rules of the log change, while every old entry still does what it did.
//!
//! A leader writes [`Rules::LATEST`] into its log before it serves. Each changed rule asks [`State::follows`], and keeps
//! its old branch for the entries before that one. Whatever earlier rules left undone is mended by that entry, and never
//! on loading, or a voter that replays would differ from one that loads a snapshot.
//!
//! To change a rule of a program whose data is kept: add a variant to [`Rules`], move `LATEST`, and give it an arm in
//! `adopt_rules`. New state is a field of [`Additions`], and a variant of [`Addition`].

use serde::{Deserialize, Serialize};

use super::{State, Verdict, changed};

/// A stored format: add variants at the end. A program stops at an entry with rules that it does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// Those of 0.4.0 and earlier.
    #[default]
    First,
    Second,
}

impl Rules {
    pub const LATEST: Self = Self::Second;
}

/// What the state has gained since snapshot version 3.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Additions {
    rules: Rules,
}

/// One field of [`Additions`], as a snapshot has it. A stored format: add variants at the end. A field that a snapshot
/// lacks has its default, and a program refuses a snapshot with one that it does not know.
#[derive(Serialize, Deserialize)]
pub(crate) enum Addition {
    Rules(Rules),
}

impl State {
    pub fn follows(&self, rules: Rules) -> bool {
        self.additions.rules >= rules
    }

    pub(super) fn adopt_rules(&mut self, rules: Rules) -> Verdict {
        let is_new = !self.follows(rules);
        self.additions.rules = self.additions.rules.max(rules);
        changed(is_new)
    }

    pub(crate) fn additions(&self) -> Vec<Addition> {
        let Additions { rules } = self.additions.clone();
        vec![Addition::Rules(rules)]
    }

    pub(crate) fn restore(&mut self, addition: Addition) {
        let additions = &mut self.additions;
        match addition {
            Addition::Rules(it) => additions.rules = it,
        }
    }
}
